"""The shell around a `SiteCore`, in the order of `SiteAgent`: persist, send, train."""

import math
import random
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from blindtune.crypto.keys import IdentityKey
from blindtune.privacy import noise as noise_sampling
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.messages import decode_coordinator_message, encode_message
from blindtune.protocol.roster import Roster
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.simulation.conditions import compute_training_conditions
from blindtune.simulation.sites.dropouts import DropoutFilter
from blindtune.simulation.sites.traced_core import SiteEnvironment, TracedSiteCore
from blindtune.simulation.trace.recorder import TraceRecorder, TraceSink
from blindtune.simulation.virtual_link import RECONNECT_SECONDS, draw_reconnect_delay
from blindtune.site.core.effects import TrainingBatch
from blindtune.site.ledger.entries import LedgerEntry, PlanAccepted
from tests.deterministic.crash_point import CrashPoint
from tests.deterministic.disks import LedgerDisk
from tests.deterministic.network import Connection, VirtualNetwork
from tests.deterministic.replica import VirtualReplica
from tests.deterministic.scenario import VirtualScenario

_BATCH_SECONDS = 0.005


@dataclass(frozen=True)
class Contribution:
    """The plaintext of a site's part in one total."""

    score: float
    noise: int
    sigma: int


def compute_scores(site_index: int, batch: TrainingBatch) -> FloatArray:
    """Return scores that differ between sites, trials and rungs, and can exceed the range."""
    low, high = batch.terms.score_range
    phases = np.nansum(batch.codes, axis=1) * 7 + batch.epochs
    scores: FloatArray = 0.5 + 0.3 * np.sin(phases) + 0.25 * np.sin(phases * (2 + site_index))
    return low + (high - low) * scores


class VirtualSite:
    """One site's disk, and its process while that runs.

    Attributes:
        contributions: By round id and evaluation id.
        reported_contributions: The same for a study's one reported or tracked metric.
        compute_scores: The trainer. Tests can replace it, and `compute_seconds`, its duration.
        standard_noise: Each value of noise that it drew, divided by its sigma.
        outages: The intervals in which the process was stopped, or its link was cut.
        disk_loss_times: When the disk was wiped or rolled back.
    """

    def __init__(
        self,
        scenario: VirtualScenario,
        index: int,
        identity_key: IdentityKey,
        network: VirtualNetwork,
        replicas: Sequence[VirtualReplica],
        sink: TraceSink,
    ) -> None:
        self.index = index
        self.identity_key = identity_key
        self.disk = LedgerDisk(network.rng)
        self.crash_point = CrashPoint()
        self.core: TracedSiteCore | None = None
        self.contributions: dict[tuple[int, int], Contribution] = {}
        self.reported_contributions: dict[tuple[int, int], Contribution] = {}
        self.compute_scores: Callable[[int, TrainingBatch], FloatArray] = compute_scores
        self.compute_seconds: Callable[[TrainingBatch], float] = lambda batch: (
            scenario.get_training_seconds(index)
        )
        self.standard_noise: list[FloatArray] = []
        self.outages: list[tuple[float, float]] = []
        self.disk_loss_times: list[float] = []
        self.power_loss_times: list[float] = []
        self._scenario = scenario
        self._network = network
        self._loop = network.loop
        self._rng = network.rng
        self._secret_rng = random.Random(f"secrets {scenario.seed} {index}")
        self._replicas = replicas
        self._sink = sink
        self._connections: dict[int, Connection] = {}
        self._scores: dict[int, float] = {}
        self._reported_scores: dict[int, float] = {}
        self._finish_times: dict[int, float] = {}
        self._noise_draws: deque[tuple[IntArray, IntArray]] = deque()
        self._is_flush_due = False

    def _end_outages(self) -> None:
        now = self._loop.now
        self.outages = [(start, now if end == math.inf else end) for start, end in self.outages]

    def start_process(self, roster: Roster) -> None:
        self._end_outages()
        scenario = self._scenario
        self._environment = environment = SiteEnvironment(
            TraceRecorder(self._sink),
            DropoutFilter(self._scenario.seed, self.index),
            self._loop.get_time,
            lambda: compute_training_conditions(
                self._network.scenario, self.index, self._loop.get_elapsed_seconds()
            ),
            self._loop.record_message,
        )
        self.core = TracedSiteCore(
            environment,
            roster,
            self.index,
            self.identity_key,
            scenario.build_rules(self.index),
            self.disk.restore_state(),
            self._secret_rng.randbytes,
            self.sample_noise,
        )
        for replica in self._replicas:
            self._connect_replica(self.core, replica)

    def stop_process(self) -> None:
        self.core = None
        self.outages.append((self._loop.now, math.inf))
        self._noise_draws.clear()
        self._finish_times.clear()
        self.close_connections()
        self._connections = {}

    def close_connections(self) -> None:
        for connection in self._connections.values():
            connection.close()

    def sample_noise(self, sigmas: IntArray) -> IntArray:
        """The injected `NoiseSource`: the production sampler or a faster one, from the seed."""
        if self._scenario.has_production_noise:
            noise = noise_sampling.sample_discrete_gaussian(sigmas, self._secret_rng.randbytes)
        else:
            draws = [round(self._secret_rng.gauss(0, sigma)) for sigma in sigmas.tolist()]
            noise = np.array(draws, np.int64)
        self._noise_draws.append((noise, sigmas))
        return noise

    def _connect_replica(
        self, core: TracedSiteCore, replica: VirtualReplica, has_waited: bool = False
    ) -> None:
        if core is not self.core:
            return
        if self._network.is_cut(self.index, replica.index) or not replica.is_accepting:
            self._loop.call_later(RECONNECT_SECONDS, self._connect_replica, core, replica)
            return
        if self._scenario.handshake_round_trips and not has_waited:
            round_trip = 2 * self._network.get_link(self.index).conditions.delay_seconds
            delay = self._scenario.handshake_round_trips * round_trip
            self._loop.call_later(delay, self._connect_replica, core, replica, True)
            return
        connection = Connection(self._network, self.index, replica.index, self, replica)
        self._connections[replica.index] = connection
        core.handle_connect(replica.index)
        replica.accept_connection(connection)

    def handle_close(self, connection: Connection) -> None:
        index = connection.replica_index
        if self.core and self._connections.get(index) is connection:
            del self._connections[index]
            self.core.handle_disconnect(index)
            delay = draw_reconnect_delay(self._rng)
            self._loop.call_later(delay, self._connect_replica, self.core, self._replicas[index])

    def handle_payload(self, connection: Connection, payload: bytes) -> None:
        if self.core and self._connections.get(connection.replica_index) is connection:
            try:
                message = decode_coordinator_message(payload)
                self.core.handle_message(connection.replica_index, message)
            except RemoteProtocolError:
                connection.close()
                self.handle_close(connection)
            self._cancel_trainings()
            self._request_flush()

    def _cancel_trainings(self) -> None:
        for evaluation_id in self.core.collect_cancelled_ids().tolist():
            self._finish_times.pop(evaluation_id, None)

    def _request_flush(self) -> None:
        if not self._is_flush_due:
            self._is_flush_due = True
            self._loop.call_later(_BATCH_SECONDS, self._process_effects)

    def _process_effects(self) -> None:
        self._is_flush_due = False
        if self.core is None:
            return
        effects = self.core.collect_effects()
        self._cancel_trainings()
        self._record_contributions(effects.entries)
        if effects.entries:
            if self.crash_point.is_reached():
                return
            self.disk.append_entries(effects.entries, effects.is_durable)
            self.disk.save_secrets(self.core.ledger.rounds.secrets)
        for replica_index, emitted in effects.messages:
            if self.crash_point.is_reached():
                return
            if message := self._network.intercept_message(self.index, emitted):
                self._connections[replica_index].send_to_replica(encode_message(message))
                self._end_outages()
            else:
                self.outages.append((self._loop.now, math.inf))
        for batch in effects.trainings:
            if self.crash_point.is_reached():
                return
            self._start_trainings(batch)

    def _record_contributions(self, entries: Sequence[LedgerEntry]) -> None:
        for entry in entries:
            if isinstance(entry, PlanAccepted) and entry.has_submitted:
                noise, sigmas = self._noise_draws.popleft()
                self.standard_noise.append(noise / sigmas)
                draws = iter(np.column_stack([noise, sigmas]).tolist())
                for scores, parts in (
                    (self._scores, self.contributions),
                    (self._reported_scores, self.reported_contributions),
                ):
                    for key in filter(scores.__contains__, entry.cohort_evaluation_ids.tolist()):
                        parts[entry.round_id, key] = Contribution(scores[key], *next(draws))

    def _start_trainings(self, batch: TrainingBatch) -> None:
        scenario, ids = self._scenario, batch.evaluation_ids
        scores = self.compute_scores(self.index, batch)
        draws = np.array([self._rng.random() for _ in ids])
        # Part 0 diverges, and part 1 fails.
        parts = draws // max(scenario.training_fault_probability, 1e-300)
        scores[parts == 0] = np.nan
        # A repeated training gives the same score, whichever of the two an old disk holds.
        scores = np.array(list(map(self._scores.setdefault, ids.tolist(), scores.tolist())))
        if batch.terms.reported_metrics or batch.terms.tracked_metrics:
            has_metric = batch.is_confirmation | bool(batch.terms.tracked_metrics)
            for evaluation_id in ids[has_metric].tolist():
                self._reported_scores[evaluation_id] = 1 - self._scores[evaluation_id]
        duration = self.compute_seconds(batch) * self._environment.get_conditions().cost_factor
        duration *= self._rng.lognormvariate(0, scenario.sites.training_time_log_sigma)
        finish_time = self._loop.now + duration
        self._environment.record_trainings(ids, np.full(len(ids), finish_time))
        self._finish_times |= dict.fromkeys(ids.tolist(), finish_time)
        slot_count = scenario.sites.get_training_slots(self.index)
        if 0 < slot_count < len(self._finish_times):
            raise AssertionError(f"site {self.index} exceeds training_slots = {slot_count}")
        self._loop.call_at(finish_time, self._finish_trainings, ids, scores, parts == 1)

    def _finish_trainings(self, ids: IntArray, scores: FloatArray, has_failed: BoolArray) -> None:
        is_running = np.array(
            [self._finish_times.get(key) == self._loop.now for key in ids.tolist()]
        )
        if self.core is None or not is_running.any():
            return
        for evaluation_id in ids[is_running].tolist():
            del self._finish_times[evaluation_id]
        is_scored = is_running & ~has_failed
        reported_ids = filter(self._reported_scores.__contains__, ids[is_scored].tolist())
        reported = {key: np.array([self._reported_scores[key]]) for key in reported_ids}
        self.core.handle_results(ids[is_scored], scores[is_scored], reported)
        if len(failed_ids := ids[is_running & has_failed]):
            self.core.handle_failures(failed_ids)
        self._request_flush()
