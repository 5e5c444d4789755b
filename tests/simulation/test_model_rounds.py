"""The modelled sites must answer a round's requests as the real site core does."""

import numpy as np
import pytest

from blindtune.protocol import messages
from blindtune.simulation.model.site_rounds import ModelSiteRounds
from blindtune.site.core.rounds import SiteRounds
from tests.virtual.support import build_cluster, create_study, run_without_failures, silence_sites


def describe_responses(responses):
    """Return the name and the size of each response, as it is sent."""
    names = (type(response).__name__.removeprefix("Verified") for response in responses)
    return list(names), [len(messages.encode_message(response)) for response in responses]


@pytest.mark.parametrize("last_type", [messages.SealedShares, messages.Reveal])
def test_responses_have_the_real_types_and_sizes(monkeypatch, last_type):
    cluster = build_cluster(create_study(6), site_count=24, minimum_cohort_size=16)
    silence_sites(cluster, [], last_type)
    model, pairs = ModelSiteRounds(cluster.roster, np.random.default_rng(0)), []

    def record_responses(method):
        def call_method(rounds, request, *arguments):
            result = method(rounds, request, *arguments)
            modelled = model.answer_request({rounds._site_index}, request)
            real = result if isinstance(result, list) else [result]
            pairs.append((real, [response for _, response in modelled]))
            return result

        return call_method

    for name in ("open_round", "answer_request"):
        monkeypatch.setattr(SiteRounds, name, record_responses(getattr(SiteRounds, name)))
    run_without_failures(cluster)

    for pair in pairs:
        (expected_names, expected_sizes), (names, sizes) = map(describe_responses, pair)
        assert names == expected_names
        assert sizes == pytest.approx(expected_sizes, rel=0.1, abs=8), names
    types = {type(response) for real, _ in pairs for response in real}
    assert types >= {messages.Escrow, messages.Acknowledge, messages.Submit, last_type}
