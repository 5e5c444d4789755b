"""API clients that record requests and responses: one poller per replica, and study writers."""

import base64
import contextlib
import http.client
import io
import json
import os
import random
import ssl
import threading
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil

TERMINAL_STATES = {"completed", "cancelled", "budget_exhausted", "insufficient_sites"}
UNIT_RANGE = {"type": "float", "low": 0.0, "high": 1.0}
# An evaluation id modulo this value is the same under every roster version.
IDS_PER_ROSTER = 8 * 2**32
ROW_FIELDS = (
    "trial rung outcome mean noise_sd cohort is_fallback is_confirmation opened deadline closed"
)


def build_spec(name, epoch_seconds, epoch_range=None, **keys):
    """Return a study whose epochs take 0.7 to 1 times `epoch_seconds`, or `epoch_range`."""
    low, high = epoch_range or (epoch_seconds * 0.7, epoch_seconds)
    space = {
        "x": UNIT_RANGE,
        "y": UNIT_RANGE,
        "epoch_seconds": {"type": "float", "low": low, "high": high},
    }
    return {
        "name": name,
        "trainer": "logged",
        "search_space": space,
        "seconds_per_epoch": epoch_seconds,
        "sampler": "random",
        "seed": random.getrandbits(48),
        "total_noise": 0.2,
        "trial_count": 5000,
    } | keys


def decode_rows(body):
    """Return the `ROW_FIELDS` of an evaluations.npz response, by evaluation id."""
    columns = dict(np.load(io.BytesIO(body)))
    return dict(
        zip(
            (columns["evaluation_ids"] % IDS_PER_ROSTER).tolist(),
            zip(
                columns["trials"].tolist(),
                columns["rungs"].tolist(),
                columns["outcomes"].tolist(),
                [None if np.isnan(mean) else mean for mean in columns["means"].tolist()],
                np.nan_to_num(columns["noise_sds"]).tolist(),
                [int.from_bytes(bitmap.tobytes(), "little") for bitmap in columns["cohorts"]],
                columns["is_fallback"].tolist(),
                columns["is_confirmation"].tolist(),
                columns["opened_times"].tolist(),
                columns["deadline_times"].tolist(),
                np.nan_to_num(columns["closed_times"]).tolist(),
                strict=False,
            ),
            strict=False,
        )
    )


class Clients:
    def __init__(self, kit_directory, addresses, history_path):
        self.addresses = addresses
        self.context = ssl.create_default_context(cafile=str(Path(kit_directory) / "ca.pem"))
        self.token = (Path(kit_directory) / "token").read_text().strip()
        self.file, self.lock = history_path.open("a", buffering=1), threading.Lock()
        self.stop_event, self.local, self.threads = threading.Event(), threading.local(), []

    def record_event(self, kind, **fields):
        with self.lock:
            self.file.write(json.dumps({"kind": kind, "time": time.time()} | fields) + "\n")

    def send_request(self, replica, method, path, body=None, timeout=6):
        connections = self.local.__dict__.setdefault("connections", {})
        try:
            if replica not in connections:
                connections[replica] = http.client.HTTPSConnection(
                    *self.addresses[replica], context=self.context, timeout=min(timeout, 2)
                )
                connections[replica].connect()
            connection = connections[replica]
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request(
                method,
                path if path == "/readyz" else "/api/v1" + path,
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"},
            )
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            connections.pop(replica).close()
            return 0, repr(error).encode()

    def get_json(self, path, timeout=60):
        deadline = time.time() + timeout
        while time.time() < deadline:
            status, body = self.send_request(
                random.randrange(len(self.addresses)), "GET", path, timeout=2
            )
            if status == 200:
                return json.loads(body)
            time.sleep(0.1)
        raise TimeoutError(
            f"GET {path} had status {status} after timeout = {timeout} s: {body[:200]}"
        )

    def find_leader(self):
        for replica in range(len(self.addresses)):
            status, body = self.send_request(replica, "GET", "/status", timeout=1)
            if status == 200 and (name := json.loads(body)["leader_name"]):
                return int(name.rsplit("-", 1)[1]) - 1
        return None

    def write_study(self, replica, action, name, body=None, timeout=6):
        start = time.time()
        status, response = self.send_request(
            replica,
            "POST",
            "/studies" if action == "create" else f"/studies/{name}/{action}",
            body,
            timeout,
        )
        if status in (200, 201):
            self.local.write_start, self.local.write_reply = start, json.loads(response)
        self.record_event(
            "write",
            start=start,
            replica=replica,
            action=action,
            study=name,
            status=status,
            body=body,
            result=json.loads(response)["state"]
            if status in (200, 201)
            else response.decode()[:300],
        )
        return status

    def retry_write(self, action, name, body=None, timeout=90):
        """Retry at another replica after 5 s, as the product's client does, and record the whole
        operation.
        """
        start, status, replica = time.time(), 0, random.randrange(len(self.addresses))
        while time.time() < start + timeout:
            if (status := self.write_study(replica, action, name, body, 5)) not in (0, 429, 503):
                break
            replica = (replica + 1) % len(self.addresses)
            time.sleep(0.2)
        self.record_event(
            "operation", start=start, action=action, study=name, body=body, status=status
        )
        return status

    def create_study(self, name, epoch_seconds, **keys):
        if (
            status := self.retry_write("create", name, build_spec(name, epoch_seconds, **keys))
        ) not in (200, 201):
            raise RuntimeError(
                f"creating study {name!r} returned status {status}; history.jsonl has the response"
            )

    def poll_replica(self, replica, interval):
        rows, states, ended, log_index, is_final = {}, {}, {}, 0, False
        while not is_final:
            is_final = self.stop_event.wait(interval)
            start = time.time()
            status, body = self.send_request(replica, "GET", "/studies")
            if status != 200:
                self.record_event(
                    "read_failure",
                    replica=replica,
                    status=status,
                    start=start,
                    detail=body.decode()[:100],
                )
                log_index = max(0, log_index - 20)
                continue
            studies = {study["name"]: study for study in json.loads(body)}
            current = {name: study["state"] for name, study in studies.items()}
            changes = {
                name: current.get(name)
                for name in {*states, *current}
                if states.get(name) != current.get(name)
            }
            states = current
            self.record_event("studies", replica=replica, start=start, changes=changes)
            if is_final:
                self.record_event(
                    "final", replica=replica, start=start, studies=list(studies.values())
                )
                status, body = self.send_request(replica, "GET", "/sites")
                self.record_event(
                    "final_sites", replica=replica, sites=json.loads(body) if status == 200 else []
                )
            for name, study in studies.items():
                if (
                    not is_final
                    and ended.get(name, 0) == study["ended_time"]
                    and random.random() > 0.01
                ):
                    continue
                start = time.time()
                status, body = self.send_request(replica, "GET", f"/studies/{name}/evaluations.npz")
                if status != 200:
                    break
                end, previous = time.time(), rows.get(name, {})
                rows[name] = decode_rows(body)
                closed_count = sum(row[2] > 1 for row in rows[name].values())
                self.record_event(
                    "export",
                    time=end,
                    start=start,
                    replica=replica,
                    study=name,
                    closed_count=closed_count,
                    rows=[
                        [key, *row] for key, row in rows[name].items() if previous.get(key) != row
                    ],
                    missing=list(previous.keys() - rows[name].keys()),
                )
                if study["ended_time"] and study["ended_time"] < start - 2:
                    ended[name] = study["ended_time"]
                trial_count = 1 + max((row[0] for row in rows[name].values()), default=-1)
                for first_trial in range(0, trial_count if is_final else 0, 500):
                    status, body = self.send_request(
                        replica,
                        "GET",
                        f"/studies/{name}/evaluations?first_trial={first_trial}&trial_count=500",
                    )
                    if status == 200:
                        self.record_event(
                            "params",
                            study=name,
                            rows=[[row["trial"], row["params"]] for row in json.loads(body)],
                        )
            log_index = self.record_log(replica, 0 if is_final else log_index, is_final)

    def record_log(self, replica, log_index, has_payloads):
        while True:
            status, body = self.send_request(replica, "GET", f"/log?after_index={log_index}")
            if status != 200 or not (page := msgspec.msgpack.decode(body))["entries"]:
                return log_index
            self.record_event(
                "log",
                replica=replica,
                entries=[
                    [
                        index,
                        digest.hex()[:16],
                        base64.b64encode(payload).decode() if has_payloads else None,
                    ]
                    for index, payload, digest in page["entries"]
                ],
            )
            if (log_index := page["entries"][-1][0]) >= page["log_index"]:
                return log_index

    def record_cpu_load(self):
        psutil.cpu_percent(percpu=True)
        while not self.stop_event.wait(2):
            percents = psutil.cpu_percent(percpu=True)
            self.record_event(
                "cpu", percent=float(np.mean([percents[core] for core in os.sched_getaffinity(0)]))
            )

    def read_records(self, after_index=0):
        """Return the committed log records above `after_index`."""
        from blindtune.protocol.records import decode_record

        records, deadline = [], time.time() + 60
        while time.time() < deadline:
            status, body = self.send_request(
                random.randrange(len(self.addresses)),
                "GET",
                f"/log?after_index={after_index + len(records)}",
                timeout=2,
            )
            if status != 200:
                time.sleep(0.1)
                continue
            page = msgspec.msgpack.decode(body)
            records += [decode_record(payload) for _, payload, _ in page["entries"]]
            if after_index + len(records) >= page["log_index"]:
                return records
        raise TimeoutError(f"GET /log had status {status} for 60 s")

    def wait_for_log_event(self, event_type, timeout=10, leader=None):
        """Return the leader as soon as its log has a new record of `event_type`, or None."""
        if leader is None and (leader := self.find_leader()) is None:
            return None
        status, body = self.send_request(leader, "GET", "/log/position", timeout=1)
        log_index, deadline = (
            json.loads(body)["log_index"] if status == 200 else 0,
            time.time() + timeout,
        )
        while status == 200 and time.time() < deadline:
            status, body = self.send_request(
                leader, "GET", f"/log?after_index={log_index}", timeout=3
            )
            for entry_index, payload, _ in (
                msgspec.msgpack.decode(body)["entries"] if status == 200 else []
            ):
                log_index = entry_index
                if event_type.encode() in payload[:120]:
                    return leader
            time.sleep(0.025)
        return None

    def start_threads(self, interval):
        self.threads = [
            threading.Thread(target=self.poll_replica, args=(index, interval), daemon=True)
            for index in range(len(self.addresses))
        ]
        self.threads.append(threading.Thread(target=self.record_cpu_load, daemon=True))
        for thread in self.threads:
            thread.start()

    def stop_threads(self):
        """The final reads need a leader, so they wait for an election that is in progress."""
        with contextlib.suppress(TimeoutError):
            for _ in range(4 if self.threads else 0):
                time.sleep(0.5)
                self.get_json("/studies", timeout=10)
        self.stop_event.set()
        for thread in self.threads:
            thread.join(60)
