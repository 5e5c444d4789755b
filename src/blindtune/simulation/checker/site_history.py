"""Condenses one site's trace. Messages are named by their digests in the trace's store."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from blindtune.simulation.checker.evidence import Evidence
from blindtune.simulation.trace import events

# The digests of a plan and of the commit that a site answered.
RoundKey = tuple[bytes, bytes]


@dataclass
class SiteHistory:
    """A message that a simulated dropout suppressed counts as not sent.

    Attributes:
        starts: Each process's start event.
        pre_start_times: The time of the last event before each of `starts`.
        updates: The digest, time and process number of each accepted `Update` and `Sync`.
        plan_times: When each plan first arrived.
        submissions: Per plan, how many of `updates` preceded the submission.
        confirmation_times: When the site first confirmed, by a `Confirm` or by sealed shares.
        sealed_times: When the site first sent sealed shares.
        reveal_times: When the site first revealed shares.
        dropped_plans: The plans in whose round the site went silent.
        lead_times: When each `Lead` first arrived.
        opened_times: By round id, when `Open` first arrived.
    """

    starts: list[events.Started] = field(default_factory=list)
    pre_start_times: list[float] = field(default_factory=list)
    updates: list[tuple[bytes, float, int]] = field(default_factory=list)
    commits: set[RoundKey] = field(default_factory=set)
    plan_times: dict[bytes, float] = field(default_factory=dict)
    submissions: dict[bytes, int] = field(default_factory=dict)
    confirmation_times: dict[RoundKey, float] = field(default_factory=dict)
    sealed_times: dict[RoundKey, float] = field(default_factory=dict)
    reveal_times: dict[RoundKey, float] = field(default_factory=dict)
    dropped_plans: set[bytes] = field(default_factory=set)
    lead_times: dict[bytes, float] = field(default_factory=dict)
    opened_times: dict[int | None, float] = field(default_factory=dict)


class _HistoryBuilder:
    def __init__(self) -> None:
        self.history = SiteHistory()
        self._plans: dict[int | None, bytes] = {}
        self._commits: dict[int | None, bytes] = {}

    def add_events(self, trace_events: Iterable[events.TraceEvent]) -> None:
        previous_time = -math.inf
        for event in trace_events:
            if isinstance(event, events.Received):
                if event.is_accepted:
                    self._add_received(event)
            elif isinstance(event, events.Sent):
                if event.round_id in self._plans:
                    self._add_sent(event)
            elif isinstance(event, events.Started):
                self.history.starts.append(event)
                self.history.pre_start_times.append(previous_time)
            previous_time = event.time

    def _add_received(self, event: events.Received) -> None:
        history, kind, time = self.history, event.kind, event.time
        if kind in ("Update", "Sync"):
            history.updates.append((event.digest, time, len(history.starts) - 1))
        elif kind in ("Plan", "LatePlan"):
            self._plans[event.round_id] = event.digest
            history.plan_times.setdefault(event.digest, time)
        elif kind == "Commit" and event.round_id in self._plans:
            self._commits[event.round_id] = event.digest
            history.commits.add((self._plans[event.round_id], event.digest))
        elif kind == "Lead":
            history.lead_times.setdefault(event.digest, time)
        elif kind == "Open":
            history.opened_times.setdefault(event.round_id, time)

    def _add_sent(self, event: events.Sent) -> None:
        history, plan = self.history, self._plans[event.round_id]
        key = plan, self._commits.get(event.round_id, b"")
        if event.is_dropped:
            history.dropped_plans.add(plan)
        elif event.kind == "Submit":
            history.submissions.setdefault(plan, len(history.updates))
        elif event.kind == "Confirm":
            history.confirmation_times.setdefault(key, event.time)
        elif event.kind == "SealedShares":
            history.confirmation_times.setdefault(key, event.time)
            history.sealed_times.setdefault(key, event.time)
        elif event.kind == "Reveal":
            history.reveal_times.setdefault(key, event.time)


def read_site_histories(evidence: Evidence, site_indices: range) -> list[SiteHistory]:
    """Read the traces of `site_indices`."""
    histories = []
    for site_index in site_indices:
        builder = _HistoryBuilder()
        builder.add_events(evidence.traces.read_events(site_index))
        histories.append(builder.history)
    return histories
