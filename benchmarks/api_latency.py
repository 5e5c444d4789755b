"""Times every API call, researcher command and dashboard page on a small and a full campaign.

    uv run python -m benchmarks.api_latency [small] [full]

A real replica serves the log of a scenario that ran in virtual time. No site is connected.
`stall` is the slowest answer to `/healthz`, which another process polls during a call.
"""

import contextlib
import http.client
import itertools
import multiprocessing
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import numpy as np
import safetensors.numpy
import threadpoolctl
from msgspec.structs import replace
from playwright.sync_api import sync_playwright

from blindtune.client import Client, StudySpec
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.deployment.kits import load_user_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.protocol import records
from blindtune.schema.failures import FailureCause
from blindtune.schema.space import SearchSpace
from blindtune.simulation.cluster.replicas import reserve_addresses
from blindtune.simulation.model.campaign import ModelCampaign
from blindtune.simulation.scenario import load_scenario
from blindtune.store.log_file import LogFile, chain_payloads

REPEAT_COUNT = 5
POLL_INTERVAL_SECONDS = 0.002
EXPORTED_TRIAL_COUNT = 200_000
SCENARIOS = {"small": "scenarios/quickstart.toml", "full": "scenarios/consortium.toml"}
BLINDTUNE = [sys.executable, "-m", "blindtune"]
STUDY_FILE = """name = "{name}"
trainer = "{trainer}"
trainer_version = "any"
total_noise = 5.0
search_space.x = {{ type = "float", low = 0, high = 1 }}
"""
CATEGORY = {"type": "categorical", "choices": list(range(256))}
CATEGORICAL_SPACE = {f"s{index}": CATEGORY for index in range(20)}
CONDITIONAL_SPACE = {"parent": CATEGORY} | {
    f"s{index}": CATEGORY | {"when": {"parent": list(range(1, 256))}} for index in range(63)
}


def simulate_log(size):
    """Return a scenario's log. Random sampling gives one of the same size much sooner."""
    scenario = load_scenario(Path(SCENARIOS[size]))
    studies = tuple(replace(study, sampler="random") for study in scenario.studies)
    return ModelCampaign(replace(scenario, studies=studies)).run_campaign().payloads


def add_failures(payloads):
    """Return the log with one in 20 sites failing each trial of the first study."""
    state = CampaignState()
    for payload in payloads:
        state.apply_payload(payload)
    shape = len(state.studies[0].trials), state.roster.site_count
    rows, sites = np.nonzero(np.random.default_rng(1).random(shape) < 0.05)
    event = records.FailuresRecorded(0, FailureCause.TRAINER_FAILURE, sites, rows, rows * 0)
    return [*payloads, records.encode_record(state.time, event)]


@contextlib.contextmanager
def serve_log(payloads, directory):
    """Yield an operator's kit for a replica with this log, under a newly provisioned roster."""
    first_record = records.decode_record(payloads[0])
    roster = first_record.event.roster
    with reserve_addresses(1) as addresses:
        consortium = provision_consortium(
            directory / "consortium",
            [site.name for site in roster.sites],
            addresses,
            minimum_cohort_size=roster.minimum_cohort_size,
            colluder_count=roster.colluder_count,
            groups=[site.group for site in roster.sites],
        )
        adoption = records.encode_record(
            first_record.time, records.RosterAdopted(consortium.roster)
        )
        # After `log restore`, no study would run or be extended until sites had connected.
        (directory / "data").mkdir()
        with contextlib.closing(LogFile(directory / "data/log.sqlite", is_writable=True)) as file:
            file.insert_entries(chain_payloads(GENESIS_HASH, 1, [adoption, *payloads[1:]]))
        (replica_kit,) = consortium.replica_kit_directories.values()
        command = [*BLINDTUNE, "coordinator", replica_kit, "--data-directory", "data"]
        with subprocess.Popen(command, cwd=directory, stderr=subprocess.DEVNULL) as process:
            try:
                yield load_user_kit(consortium.user_kit_directories["operator"])
            finally:
                process.terminate()


def list_api_calls(client, kit, name, directory):
    space, rng = SearchSpace(CATEGORICAL_SPACE), np.random.default_rng(1)
    spec, last_name = client.get_study(name).spec, client.list_studies()[-1].name
    model_path = directory / "model.safetensors"

    def build_spec(new_name, search_space, **fields):
        fields |= {"trainer": spec.trainer, "trainer_version": "any", "search_space": search_space}
        return StudySpec(name=new_name, total_noise=5.0, trial_count=2000, **fields)

    def create_study(*arguments, **fields):
        client.create_study(build_spec(*arguments, **fields))

    def request_evaluation(index):
        (params,) = space.decode_params(space.sample_codes(rng, 1))
        client.request_evaluation(f"external-{index}", params)

    def upload_model(_):
        safetensors.numpy.save_file({"weights": rng.random(2_500_000)}, model_path)
        client.upload_model(model_path)

    def fetch_path(path):
        headers = {"Authorization": f"Bearer {kit.token}"}
        request = urllib.request.Request(kit.replicas[0].api_url + path, headers=headers)
        urllib.request.urlopen(request, context=kit.create_ssl_context()).read()

    def enqueue_trials(index, count):
        client.enqueue_trials(f"api-{index}", space.decode_params(space.sample_codes(rng, count)))

    def download_campaign():
        for study in client.list_studies():
            client.download_evaluations(study.name)

    return {
        "get_status": lambda _: client.get_status(),
        "list_studies": lambda _: client.list_studies(),
        "get_study": lambda _: client.get_study(name),
        "list_recommendations": lambda _: client.list_recommendations(name),
        "get_analysis": lambda _: client.get_analysis(name),
        "list_sites": lambda _: client.list_sites(),
        "list_offers": lambda _: client.list_offers(),
        "list_failures": lambda _: client.list_failures(name),
        "list_failures, 5,000": lambda _: client.list_failures(name, evaluation_count=5000),
        "list_quotas": lambda _: client.list_quotas(),
        "set_quota": lambda _: client.set_quota("researcher", budget_fraction=0.5),
        "GET replicas": lambda _: fetch_path("/api/v1/replicas"),
        "GET evaluations": lambda _: fetch_path(f"/api/v1/studies/{name}/evaluations"),
        "GET metrics": lambda _: fetch_path("/metrics"),
        "GET readyz": lambda _: fetch_path("/readyz"),
        "GET openapi.json": lambda _: fetch_path("/api/v1/openapi.json"),
        "download_evaluations": lambda _: client.download_evaluations(name),
        "download_evaluations, all studies": lambda _: download_campaign(),
        "download_log": lambda index: client.download_log(directory / f"api-{index}.sqlite"),
        "create_study": lambda index: create_study(f"api-{index}", CATEGORICAL_SPACE),
        "create_study, 63 conditions of 255 values": lambda index: create_study(
            f"conditional-{index}", CONDITIONAL_SPACE
        ),
        "enqueue_trials, 1": lambda index: enqueue_trials(index, 1),
        "enqueue_trials, 1,000": lambda index: enqueue_trials(index, 1000),
        "create_study, external": lambda index: create_study(
            f"external-{index}", CATEGORICAL_SPACE, sampler="external"
        ),
        "request_evaluation": request_evaluation,
        "GET requests": lambda index: fetch_path(f"/api/v1/studies/external-{index}/requests"),
        "finish_study": lambda index: client.finish_study(f"external-{index}"),
        "forecast_noise": lambda _: client.forecast_noise(build_spec("new", CATEGORICAL_SPACE)),
        "get_workload": lambda _: client.get_workload([build_spec("new", CATEGORICAL_SPACE)]),
        "upload_model, 20 MB": upload_model,
        "accept_result": lambda _: client.accept_result(name),
        "confirm_study": lambda _: client.confirm_study(last_name, repeats=2),
        "extend_study": lambda index: client.extend_study(
            name, trial_count=spec.trial_count + 1 + index
        ),
        "pause_study": lambda index: client.pause_study(f"api-{index}"),
        "resume_study": lambda index: client.resume_study(f"api-{index}"),
        "cancel_study": lambda index: client.cancel_study(f"api-{index}"),
    }


def list_commands(kit, name, trainer, directory):
    for index in range(REPEAT_COUNT):
        (directory / f"cli-{index}.toml").write_text(
            STUDY_FILE.format(name=f"cli-{index}", trainer=trainer)
        )
        (directory / f"ask-{index}.toml").write_text(
            STUDY_FILE.format(name=f"ask-{index}", trainer=trainer) + 'sampler = "external"'
        )
    (directory / "trials.toml").write_text("enqueued = [{ x = 0.5 }]")

    def build_call(template):
        def run_command(index):
            arguments = [word.format(name=name, index=index) for word in template.split()]
            command = [*BLINDTUNE, *arguments, "--kit", kit.directory]
            result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
            # `status` exits with 1, because no site is connected.
            if result.returncode != (arguments[0] == "status") or "Traceback" in result.stderr:
                raise RuntimeError(result.stderr)

        return run_command

    templates = [
        "status",
        "status --sites",
        "dashboard",
        "study list",
        "study show {name}",
        "study failures {name}",
        "quota list",
        "quota set operator --max-priority 2",
        "plan --no-duration cli-{index}.toml",
        "study create ask-{index}.toml",
        'study evaluate ask-{index} {{"x":0.5}} --no-wait',
        "study finish ask-{index}",
        "model upload model.safetensors",
        "study create cli-{index}.toml",
        "study pause cli-{index}",
        "study resume cli-{index}",
        "study enqueue cli-{index} trials.toml",
        "study extend cli-{index} --trial-count 200",
        "study cancel cli-{index}",
        "study export {name} --format csv",
        "study export {name} --format json",
        "study export {name} --format optuna",
        "export-log cli-{index}.sqlite",
    ]
    return {f"blindtune {template}": build_call(template) for template in templates}


def list_pages(page, kit, name):
    url = kit.replicas[0].api_url
    page.goto(f"{url}/#token={kit.token}")
    page.wait_for_selector("td a")

    def load_page(fragment, selector):
        page.evaluate("fragment => history.replaceState(null, '', fragment)", fragment)
        page.reload(wait_until="commit")
        page.wait_for_function("selector => document.querySelector(selector)", arg=selector)
        page.evaluate("new Promise(done => requestAnimationFrame(() => setTimeout(done)))")

    return {
        "dashboard: studies": lambda _: load_page("#/", "td a"),
        "dashboard: study": lambda _: load_page(f"#/studies/{name}", ".recommended"),
        "dashboard: consortium": lambda _: load_page("#/consortium", ".site-map"),
    }


def measure_calls(calls, stall):
    for label, call in calls:
        durations, stalls = [], []
        for index in range(REPEAT_COUNT):
            stall.value = 0
            start = time.perf_counter()
            call(index)
            durations.append(1000 * (time.perf_counter() - start))
            stalls.append(1000 * stall.value)
        figures = (f(values) for values in (durations, stalls) for f in (statistics.median, max))
        print(f"{label:<50}" + "".join(f"{figure:>10.0f}" for figure in figures), flush=True)


def list_large_exports(export):
    """Repeat a study's trials up to `EXPORTED_TRIAL_COUNT`, and convert them in the client."""
    trial_count = export.evaluations[-1].trial + 1
    rows = [
        replace(row, trial=offset + row.trial)
        for offset in range(0, EXPORTED_TRIAL_COUNT, trial_count)
        for row in export.evaluations
    ]
    large = replace(export, evaluations=rows)
    return {
        f"{name}, {EXPORTED_TRIAL_COUNT:,} trials": lambda _, name=name: getattr(large, name)()
        for name in ("encode_optuna_journal", "build_optuna_study", "encode_csv")
    }


def poll_health(kit, stall):
    address, context = kit.replicas[0], kit.create_ssl_context()
    connection = http.client.HTTPSConnection(address.host, address.api_port, context=context)
    connection.connect()
    while True:
        start = time.perf_counter()
        connection.request("GET", "/healthz", headers={"Authorization": f"Bearer {kit.token}"})
        connection.getresponse().read()
        stall.value = max(stall.value, time.perf_counter() - start)
        time.sleep(POLL_INTERVAL_SECONDS)


def measure_campaign(kit, directory):
    context = multiprocessing.get_context("spawn")
    stall = context.Value("d")
    poller = context.Process(target=poll_health, args=(kit, stall), daemon=True)
    with Client(kit, timeout_seconds=300) as client:
        status, spec = client.get_status(), client.list_studies()[0].spec
        poller.start()
        while not stall.value:
            time.sleep(POLL_INTERVAL_SECONDS)
        print(
            f"{status.site_count} sites, {status.study_count} studies, "
            f"{status.closed_evaluation_count:,} closed evaluations"
        )
        print(f"{'milliseconds':<50}{'median':>10}{'max':>10}{'stall':>10}{'max stall':>10}")
        calls = list_api_calls(client, kit, spec.name, directory).items()
        commands = list_commands(kit, spec.name, spec.trainer, directory).items()
        measure_calls(itertools.chain(calls, commands), stall)
        if status.closed_evaluation_count >= EXPORTED_TRIAL_COUNT:
            measure_calls(list_large_exports(client.export_study(spec.name)).items(), stall)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(ignore_https_errors=True)
        measure_calls(list_pages(page, kit, spec.name).items(), stall)
    poller.terminate()
    print(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores\n")


if __name__ == "__main__":
    threadpoolctl.threadpool_limits(1)
    for size in sys.argv[1:] or SCENARIOS:
        log = add_failures(simulate_log(size))
        with tempfile.TemporaryDirectory() as name, serve_log(log, Path(name)) as kit:
            measure_campaign(kit, Path(name))
