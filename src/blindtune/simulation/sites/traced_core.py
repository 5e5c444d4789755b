"""The production site core, with a trace of its inputs and outputs, and dropouts."""

import os
from collections.abc import Callable
from dataclasses import dataclass, replace

import msgspec

from blindtune.crypto.keys import IdentityKey
from blindtune.privacy.noise import NoiseSource, sample_discrete_gaussian
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import decode_bitmap, encode_bitmap
from blindtune.protocol.roster import Roster
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.simulation.conditions import TrainingConditions
from blindtune.simulation.sites.dropouts import DropoutFilter
from blindtune.simulation.trace import events
from blindtune.simulation.trace.recorder import TraceRecorder
from blindtune.site.core.effects import SiteEffects, SiteRules
from blindtune.site.core.state_machine import SiteCore
from blindtune.site.ledger.entries import EvaluationsCharged
from blindtune.site.ledger.state import LedgerState


@dataclass(frozen=True)
class SiteEnvironment:
    """What a simulated site's core and trainer share. The clock may be real or virtual."""

    recorder: TraceRecorder
    dropouts: DropoutFilter
    get_time: Callable[[], float]
    get_conditions: Callable[[], TrainingConditions]
    record_message: Callable[[str], None] = lambda message_name: None

    def select_silent(self, evaluation_ids: IntArray) -> BoolArray:
        """Return whether the site withholds its report of each evaluation."""
        probability = self.get_conditions().evaluation_dropout_probability
        return self.dropouts.select_silent_evaluations(evaluation_ids, probability)

    def record_trainings(self, evaluation_ids: IntArray, finish_times: FloatArray) -> None:
        """Trace trainings that start now."""
        silent_ids = evaluation_ids[self.select_silent(evaluation_ids)]
        self.recorder.record_trainings(self.get_time(), evaluation_ids, finish_times, silent_ids)
        self.recorder.flush_events()


class TracedSiteCore(SiteCore):
    """Flushes the trace in `collect_effects`, so every message is traced before it is sent."""

    def __init__(
        self,
        environment: SiteEnvironment,
        roster: Roster,
        site_index: int,
        identity_key: IdentityKey,
        rules: SiteRules,
        ledger: LedgerState,
        random_bytes: Callable[[int], bytes] = os.urandom,
        noise_source: NoiseSource = sample_discrete_gaussian,
    ) -> None:
        def trace_suspension(terms: messages.StudyTerms) -> bool:
            if is_suspended := rules.is_suspended(terms):
                environment.recorder.record_event(
                    events.Suspended(environment.get_time(), terms.index)
                )
            return is_suspended

        super().__init__(
            roster,
            site_index,
            identity_key,
            replace(rules, is_suspended=trace_suspension),
            ledger,
            random_bytes,
            noise_source,
            get_time=environment.get_time,
        )
        self._environment = environment
        self._recorder = environment.recorder
        self._lead_ids: dict[tuple[int, int], IntArray] = {}
        self._recorded_units: tuple[int, int] | None = None
        self._recorder.record_event(
            events.Started(environment.get_time(), 1, ledger.position.index)
        )

    def has_lease(self) -> bool:
        """Return the part of `may_call_trainer` that no cancellation of a training covers."""
        return self._lease.is_valid

    def handle_connect(self, replica: int) -> None:
        super().handle_connect(replica)
        self._recorder.record_event(events.Connected(self._environment.get_time(), replica))

    def handle_disconnect(self, replica: int) -> None:
        super().handle_disconnect(replica)
        self._recorder.record_event(events.Disconnected(self._environment.get_time(), replica))

    def handle_message(self, replica: int, message: messages.CoordinatorMessage) -> None:
        time = self._environment.get_time()
        if isinstance(message, messages.Lead):
            self._lead_ids[replica, message.log_index] = message.evaluation_ids
        try:
            super().handle_message(replica, message)
        finally:
            self._recorder.record_received(time, replica, message, replica == self.leader)
        if isinstance(message, messages.Update):
            self._environment.dropouts.end_rounds(message.ended_round_ids)

    def handle_failures(self, evaluation_ids: IntArray) -> None:
        self._recorder.record_failures(self._environment.get_time(), evaluation_ids)
        super().handle_failures(evaluation_ids)

    def collect_effects(self) -> SiteEffects:
        effects = super().collect_effects()
        time = self._environment.get_time()
        for entry in effects.entries:
            if isinstance(entry, EvaluationsCharged):
                self._recorder.record_charges(time, entry.evaluation_ids)
        if effects.messages:
            probability = self._environment.get_conditions().round_dropout_probability
            emitted, effects.messages = effects.messages, []
            for replica, message in emitted:
                if isinstance(message, messages.Ready):
                    message = self._withhold_reports(time, replica, message)
                elif isinstance(message, messages.Hello) and message.results:
                    results = self._trace_results(time, replica, message.results)
                    message = msgspec.structs.replace(message, results=results)
                is_dropped = self._environment.dropouts.is_message_dropped(message, probability)
                self._recorder.record_sent(time, replica, message, is_dropped)
                if not is_dropped:
                    effects.messages.append((replica, message))
                    self._environment.record_message(type(message).__name__)
        self._lead_ids.clear()
        for alarm in effects.alarms:
            self._recorder.record_event(events.Alarm(time, alarm))
        units = sum(self.ledger.rho_units.values()), sum(self.ledger.exposure_units.values())
        if units != self._recorded_units:
            self._recorded_units = units
            self._recorder.record_event(events.Spent(time, *map(str, units)))
        self._recorder.flush_events()
        return effects

    def _trace_results(
        self, time: float, replica: int, results: messages.RepeatedResults
    ) -> messages.RepeatedResults:
        """They count as a `Ready`, and have the same dropouts."""
        ids = self._lead_ids[replica, results.log_index]
        is_ready = decode_bitmap(results.ready, len(ids))
        ready = self._withhold_reports(time, replica, messages.Ready(ids[is_ready]))
        self._recorder.record_sent(time, replica, ready, is_dropped=False)
        bitmap = encode_bitmap(is_ready & ~self._environment.select_silent(ids))
        return messages.RepeatedResults(results.log_index, bitmap)

    def _withhold_reports(self, time: float, replica: int, ready: messages.Ready) -> messages.Ready:
        is_silent = self._environment.select_silent(ready.evaluation_ids)
        if not is_silent.any():
            return ready
        withheld = messages.Ready(ready.evaluation_ids[is_silent])
        self._recorder.record_sent(time, replica, withheld, is_dropped=True)
        return msgspec.structs.replace(ready, evaluation_ids=ready.evaluation_ids[~is_silent])
