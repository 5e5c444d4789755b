import pytest

from blindtune.client import Client
from tests.api.campaign import PARAMS, SEARCH_SPACE, CampaignWriter, build_spec
from tests.api.cluster import MockCluster
from tests.api.names import MARKUP_NAME, SITE_NAMES


@pytest.fixture
def cluster(tmp_path):
    """The kits list a follower first, and the leader last."""
    with MockCluster(tmp_path / "consortium", SITE_NAMES) as cluster:
        yield cluster


@pytest.fixture
def campaign(cluster):
    writer = CampaignWriter(cluster)
    writer.add_study(build_spec("chest", trial_count=180), 3, 60, abandoned_count=2)
    markup_setting = {"type": "categorical", "choices": [MARKUP_NAME, "-1+1", "@sum"]}
    spec = build_spec(
        MARKUP_NAME,
        trainer=MARKUP_NAME,
        search_space={**SEARCH_SPACE, MARKUP_NAME: markup_setting},
        direction="minimize",
        score_range=(-5.0, 20.0),
    )
    writer.add_study(spec, 2, 30, open_count=5)
    return writer


@pytest.fixture
def confirmed_study(campaign):
    """A study whose confirmation lacks hospital-9."""
    metrics = {"metric": "accuracy", "reported_metrics": ("dice",)}
    campaign.add_study(build_spec("confirmed", baseline=PARAMS, **metrics), 1, 30, open_count=1)
    campaign.confirm_study("confirmed", [0.9, 0.7], [0.8, 0.6], missing_site=9)
    return "confirmed"


@pytest.fixture
def run_command(cluster, monkeypatch, run_cli):
    monkeypatch.setenv("BLINDTUNE_KIT", str(cluster.kits["researcher"].directory))
    return run_cli


@pytest.fixture
def client(cluster):
    with Client(cluster.kits["researcher"]) as client:
        yield client
