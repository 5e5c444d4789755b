"""Replays one site's trace of a simulation, and prints the site's CPU time and bytes per release.

    python benchmarks/site_replay.py SCENARIO OUTPUT_DIRECTORY [--seed N] [--seconds N]

The arguments are those of the earlier `blindtune simulate`. The agent, ledger, trainer and trace
are the simulation's, without TLS and sockets. The replay runs in real time, because a site wakes
with cold processor caches, which a tight loop would hide. Trainings take half of their time, so
that the site can serve each recorded plan.
"""

import argparse
import asyncio
import os
import resource
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from blindtune.concurrency import run_until_first_exit
from blindtune.deployment.kits import load_site_kit
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.plan import compute_plan_digest
from blindtune.protocol.sealed_shares import should_pack_key
from blindtune.protocol.sessions import SiteSession
from blindtune.protocol.share_holder import count_escrowed_secrets, select_round_sharing
from blindtune.simulation.campaign import build_studies
from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.layout import RunLayout, get_site_name
from blindtune.simulation.scenario import load_scenario
from blindtune.simulation.sites.process import SimulatedSite
from blindtune.simulation.trace.events import Received
from blindtune.simulation.trace.files import TraceReader, TraceWriter
from blindtune.simulation.trace.recorder import TraceRecorder


class RecordedLeader:
    """Rebuilds the recorded messages for a new session table. Share ciphertexts are zeros."""

    def __init__(self, layout: RunLayout, site: SimulatedSite) -> None:
        self._reader = TraceReader(layout.trace_directory)
        self._site_index, self._roster = site.agent.kit.site_index, site.agent.kit.roster
        session = site.agent.core._rounds.session
        self._sessions = []
        for index in range(self._roster.site_count):
            kit = load_site_kit(layout.get_kit_directory("sites", get_site_name(index)))
            peer = SiteSession(self._roster, index, kit.identity_key, os.urandom)
            self._sessions.append(session.session if index == self._site_index else peer.session)
        self._table = session.load_table(self._sessions)
        self._plan_digests = {}

    def list_frames(self, seconds: float) -> list[tuple[float, int, str, bytes]]:
        """Return the time, replica, message name and payload of each frame."""
        events = self._reader.read_events(self._site_index)
        received = [event for event in events if isinstance(event, Received)]
        start_time = next(event.time for event in received if event.kind == "Update")
        return [
            (event.time - start_time, event.replica, event.kind, messages.encode_message(message))
            for event in received
            if event.time < start_time + seconds and (message := self._build_message(event))
        ]

    def _build_message(self, event: Received) -> messages.CoordinatorMessage | None:
        match self._reader.load_message(event.digest) if event.digest else event.kind:
            case "Open":
                sessions, self._sessions = self._sessions, None
                return messages.Open(event.round_id, sessions)
            case "Shares":
                return self._build_shares(event.round_id)
            case "Barrier":
                return messages.Barrier(0, messages.NO_IDS)
            case "Lease":
                return messages.Lease(0)
            case messages.Plan() as plan if event.kind == "Plan":
                plan = replace(plan, share_threshold=0)  # The trace lacks that of `Open`.
                self._plan_digests[plan.round_id] = compute_plan_digest(plan, self._table.digest)
                return replace(plan, digest=self._plan_digests[plan.round_id])
            case messages.Commit() as commit if commit.round_id in self._plan_digests:
                digest = self._plan_digests[commit.round_id]
                is_packed = should_pack_key(self._roster, self._roster.active_count)
                return replace(commit, plan_digest=digest, is_sealed=True, is_key_packed=is_packed)
            case messages.Lead() | messages.Sync() | messages.Update() as message:
                return message
        return None

    def _build_shares(self, round_id: int) -> messages.Shares:
        sharing = select_round_sharing(self._roster)
        row_count = self._roster.site_count - 1 - sharing.privacy_threshold
        senders = encode_bitmap(np.ones(self._roster.site_count, np.bool_))
        return messages.Shares(
            round_id,
            senders,
            memoryview(
                bytes(row_count * count_escrowed_secrets(self._roster) * sharing.share_size)
            ),
        )


class RecordingConnection:
    """Stands in for a `ReplicaConnection` and its `Outbox`."""

    bytes_sent = bytes_received = 0

    def __init__(self) -> None:
        self.outbox, self.payloads = self, []
        self.put_payload = self.payloads.append
        self.maintain_connection = asyncio.Event().wait

    def request_ping(self, requires_pong: bool) -> None:
        pass


async def replay_frames(site: SimulatedSite, layout: RunLayout, seconds: float) -> None:
    await site.agent.has_started.wait()
    frames = RecordedLeader(layout, site).list_frames(seconds)
    # In a simulation, another site has usually stored a message first.
    recorder = TraceRecorder(TraceWriter(site.agent.data_directory.parents[1] / "traces", 0))
    for *_, payload in frames:
        recorder.record_received(0, 0, messages.decode_coordinator_message(payload), True)
    start_time, start_usage = time.monotonic(), resource.getrusage(resource.RUSAGE_SELF)
    for offset_seconds, replica, _, payload in frames:
        if (wait_seconds := start_time + offset_seconds - time.monotonic()) > 0:
            await asyncio.sleep(wait_seconds)
        site.agent.handle_payload(replica, payload)
    usage = resource.getrusage(resource.RUSAGE_SELF)
    received = [(messages.decode_coordinator_message(frame[3]), frame[3]) for frame in frames]
    sent = [
        (messages.decode_site_message(data), data) for data in site.agent.connections[0].payloads
    ]
    count = sum(len(plan.evaluation_ids) for plan, _ in received if isinstance(plan, messages.Plan))
    for direction, pairs in (("down", received), ("up", sent)):
        sizes, counts = Counter(), Counter(type(message).__name__ for message, _ in pairs)
        for message, payload in pairs:
            sizes[type(message).__name__] += len(payload)
        parts = [
            f"{name} {size / count:.1f} ({counts[name]})" for name, size in sizes.most_common()
        ]
        print(f"{direction}: {sizes.total() / count:.1f} bytes per release:", ", ".join(parts))
    user_seconds = usage.ru_utime - start_usage.ru_utime
    system_seconds = usage.ru_stime - start_usage.ru_stime
    print(
        f"{count} releases; CPU: {user_seconds:.2f} s user, {system_seconds:.2f} s system, "
        f"{(user_seconds + system_seconds) / count * 1e6:.1f} us per release"
    )


async def main(arguments: argparse.Namespace, directory: Path) -> None:
    scenario = load_scenario(arguments.scenario, arguments.seed)
    faster = [
        replace(study, seconds_per_epoch=study.seconds_per_epoch / 2) for study in scenario.studies
    ]
    studies = {study.spec.name: study for study in build_studies(replace(scenario, studies=faster))}
    recorded, layout = RunLayout(arguments.output_directory.absolute()), RunLayout(directory)
    layout.run_directory.mkdir()
    layout.consortium_directory.symlink_to(recorded.consortium_directory)
    site = SimulatedSite(scenario, studies, layout, arguments.site_index, None, CampaignClock())
    site.agent.connections = [RecordingConnection()] * scenario.replica_count
    await run_until_first_exit(
        site.agent.run(),
        site.backend.run_trainings(),
        replay_frames(site, recorded, arguments.seconds),
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int)
    parser.add_argument("--site-index", type=int, default=7)
    parser.add_argument("--seconds", type=float, default=55)
    with tempfile.TemporaryDirectory() as temporary_directory:
        uvloop.run(main(parser.parse_args(), Path(temporary_directory)))
