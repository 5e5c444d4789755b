"""One round of the production round code for every site and the coordinator, in one process.

Every message is encoded and decoded. The ledger, the log, TLS and sockets are not part of it.
"""

import contextlib
import os
import time
from collections import defaultdict

import msgspec
import numpy as np

from blindtune.crypto.checksums import VectorChecksum
from blindtune.crypto.fixed_point import encode_scores
from blindtune.privacy.noise import sample_discrete_gaussian
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.plan import PlanCohorts, add_plan_digests, select_whole_groups
from blindtune.protocol.round_preparation import RoundPreparation
from blindtune.protocol.round_submissions import RoundSubmissions
from blindtune.protocol.round_unmasking import RoundUnmasking
from blindtune.protocol.site_round import SiteRound

_OMITTED_GROUP_FRACTION = 0.05


class MeasuredRound:
    """Runs a round in which the dropouts stop responding once they have acknowledged their shares.

    Attributes:
        site_seconds, coordinator_seconds: CPU time by step, the former summed over the sites.
        upload_bytes, download_bytes: The size of the largest message of each type.
    """

    def __init__(self, consortium, evaluation_count, dropout_count, rng):
        self._consortium, self._roster = consortium, consortium.roster
        self.site_seconds, self.coordinator_seconds = defaultdict(float), defaultdict(float)
        self.upload_bytes, self.download_bytes = {}, {}
        site_count = self._roster.site_count
        self._is_responding = rng.permutation(site_count) >= dropout_count
        self._rows = np.sort(rng.choice(len(consortium.trials), evaluation_count, replace=False))
        self._scores = rng.random((site_count, evaluation_count))
        self._contributions = np.zeros((site_count, evaluation_count), np.int64)
        self._sites = {}
        preparation = self._prepare_round()
        submissions = self._collect_submissions(preparation, self._draw_cohorts(rng))
        totals = self._unmask_totals(submissions)
        expected_totals = self._contributions[self.survivors].sum(axis=0)
        np.testing.assert_array_equal(totals.astype(np.int64), expected_totals)

    @staticmethod
    @contextlib.contextmanager
    def _measure_cpu(seconds, step):
        start = time.process_time()
        yield
        seconds[step] += time.process_time() - start

    def _broadcast_message(self, message, receivers):
        return dict.fromkeys(np.flatnonzero(receivers).tolist(), messages.encode_message(message))

    def _exchange_messages(self, step, requests, answer_request, add_response):
        """Deliver the encoded `requests` by site index, and return the responses to the leader."""
        with self._measure_cpu(self.site_seconds, step):
            responses = {
                index: messages.encode_message(
                    answer_request(index, messages.decode_coordinator_message(data))
                )
                for index, data in requests.items()
            }
        with self._measure_cpu(self.coordinator_seconds, f"receive {step}"):
            for index, data in responses.items():
                add_response(index, messages.decode_site_message(data))
        request, response = max(requests.values(), key=len), max(responses.values(), key=len)
        request_type = type(messages.decode_coordinator_message(request))
        self.download_bytes[request_type.__name__] = len(request)
        self.upload_bytes[type(messages.decode_site_message(response)).__name__] = len(response)

    def _open_site_round(self, index, request):
        table = self._consortium.tables[index]
        self._sites[index] = SiteRound(self._roster, index, request.round_id, table, os.urandom)
        return self._sites[index].escrow

    def _prepare_round(self):
        round_id = next(self._consortium.round_ids)
        with self._measure_cpu(self.coordinator_seconds, "open"):
            preparation = RoundPreparation(self._roster, round_id, self._consortium.table_digest)
            request = messages.Open(round_id, None)
            requests = self._broadcast_message(request, self._roster.active_mask)
        self._exchange_messages("escrow", requests, self._open_site_round, preparation.add_escrow)
        with self._measure_cpu(self.coordinator_seconds, "route shares"):
            requests = {
                index: messages.encode_message(shares)
                for index, shares in preparation.route_shares()
            }
        self._exchange_messages(
            "acknowledge",
            requests,
            lambda index, shares: self._sites[index].store_shares(shares),
            lambda index, _: preparation.add_acknowledgement(index),
        )
        return preparation

    def _draw_cohorts(self, rng):
        """Give each evaluation its own cohort of whole groups."""
        group_count = self._roster.datasets[0].group_indices.max() + 1
        ranks = rng.random((len(self._rows), group_count)).argsort(axis=1)
        return ranks >= int(_OMITTED_GROUP_FRACTION * group_count)

    def _add_plan_digests(self, plan):
        consortium = self._consortium
        rows = consortium.trials.find_rows(plan.evaluation_ids)
        return add_plan_digests(
            plan, consortium.table_digest, consortium.trials, rows, consortium.catalog
        )

    def _submit_scores(self, index, plan):
        consortium, site = self._consortium, self._sites[index]
        if self._add_plan_digests(plan).digest != plan.digest:
            raise ValueError(f"site {index} computed another plan digest")
        cohorts = PlanCohorts(plan, self._roster)
        site.accept_plan(plan, cohorts)
        is_member = cohorts.select_evaluations(index)
        study_indices = consortium.trials.study_indices[self._rows]
        total_noise = consortium.catalog.get_total_noise(study_indices, plan.evaluation_ids)
        noise = sample_discrete_gaussian(cohorts.compute_sigmas(total_noise)[is_member])
        encoded = encode_scores(self._scores[index, is_member], 0.0, 1.0, True)
        self._contributions[index, is_member] = encoded + noise
        checksum = VectorChecksum(plan.digest, plan.get_word_cells())
        vector = checksum.append_checksum(self._contributions[index])
        site.submit_values(vector, consortium.identity_keys[index])
        return site.submission

    def _collect_submissions(self, preparation, cohorts):
        slack = int((~select_whole_groups(self._roster.datasets[0], self._is_responding)).sum())
        with self._measure_cpu(self.coordinator_seconds, "select participants"):
            participants = preparation.select_participants(self._roster.active_mask)
        with self._measure_cpu(self.coordinator_seconds, "plan"):
            plan = messages.Plan(
                round_id=preparation.round_id,
                participants=encode_bitmap(participants),
                is_grouped=True,
                slack=slack,
                evaluation_ids=self._consortium.trials.evaluation_ids[self._rows],
                cohorts=encode_bitmap(cohorts),
                version=messages.PLAN_VERSION,
                deadline_ranks=np.arange(len(cohorts), dtype=np.uint8)
                % messages.DEADLINE_RANK_COUNT,
            )
            plan = self._add_plan_digests(plan)
            submissions = RoundSubmissions(self._roster, preparation, plan)
            requests = self._broadcast_message(plan, self._is_responding)
        self._exchange_messages("submit", requests, self._submit_scores, submissions.add_submission)
        return submissions

    def _seal_shares(self, index, commit):
        self._sites[index].accept_commit(commit)
        return self._sites[index].seal_shares()

    def _unmask_totals(self, submissions):
        with self._measure_cpu(self.coordinator_seconds, "commit"):
            self.survivors = submissions.cohorts.select_survivors(submissions.select_valid())
            commit = submissions.create_commit(self.survivors)
            unmasking = RoundUnmasking(self._roster, submissions.plan, commit)
            no_sites = np.zeros_like(self.survivors)
            collector = submissions.create_collector(self.survivors, no_sites, no_sites, False)
            request = msgspec.structs.replace(
                unmasking.request, is_sealed=True, is_key_packed=collector.is_key_packed
            )
            requests = self._broadcast_message(request, self._is_responding)
        self._exchange_messages("seal", requests, self._seal_shares, collector.add_message)
        with self._measure_cpu(self.coordinator_seconds, "decrypt shares"):
            decrypted = collector.decrypt_shares()
        with self._measure_cpu(self.coordinator_seconds, "recover seeds"):
            removal = unmasking.recover_seeds_from(
                unmasking.stack_shares(decrypted, request.list_ranks(is_sealed=True))
            )
        with self._measure_cpu(self.coordinator_seconds, "remove masks"):
            return removal.compute_totals()[: submissions.plan.value_count]
