"""Scenario files: their schema and validation. `blindtune explain scenario` prints the keys."""

import random
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from blindtune.crypto.fixed_point import MAX_SITE_COUNT
from blindtune.privacy.exposure import DEFAULT_EXPOSURE_BUDGET
from blindtune.protocol.messages import Exposure
from blindtune.protocol.roster import compute_default_cohort_size, compute_default_colluder_count
from blindtune.schema.errors import InputError
from blindtune.schema.files import convert_mapping, read_toml_file
from blindtune.schema.study import (
    MAX_RUNG_COUNT,
    MAX_TOTAL_NOISE,
    NonNegativeFloat,
    PositiveFloat,
    PositiveInt,
)
from blindtune.simulation.scenario_faults import (
    AnyFault,
    CancelStudy,
    DisconnectLeader,
    IsolateLeader,
    KillReplicas,
    MegabitsPerSecond,
    Probability,
    RoundTripMs,
    SiteFault,
    SiteRange,
)

MAX_STUDY_COUNT = 1000

Seed = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Epsilon = Annotated[float, Meta(ge=0, le=1e6)]
SiteCount = Annotated[int, Meta(ge=1, le=MAX_SITE_COUNT)]
SlotCount = Annotated[int, Meta(ge=0, le=10**9)]


class _Table(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class SiteOverride(_Table, frozen=True, kw_only=True):
    """Of several overrides that include a site, the last one wins.

    Attributes:
        sites: A half-open range of site indices.
        training_slots: Replaces the value of [sites].
    """

    sites: SiteRange
    training_slots: SlotCount


class SitesTable(_Table, frozen=True, kw_only=True):
    """The simulated sites. Their dropouts are silent.

    Attributes:
        count: The number of sites in the roster.
        sites_per_process: A process never spans a bound of a fault that kills sites.
        training_slots: The concurrent trainings per site; 0 is unlimited.
        dropout_probability: p. A site never reports an evaluation with probability p(1 - f).
        mid_round_dropout_fraction: f. A site stops at a random step of a round with probability pf.
        training_time_log_sigma: The log-normal jitter of each training time.
        group_size: The sites per roster group, by default 4 to 6. Sites with the same
            enrollments, `epsilon` and link are grouped by their cost on random settings.
        offline_sites: A half-open range of sites that are in the roster, but never start.
        offline_count: This many further sites, drawn from `seed`, never start.
        overrides: Other slots for some sites.
    """

    count: Annotated[int, Meta(ge=2, le=MAX_SITE_COUNT)]
    sites_per_process: SiteCount = 1
    training_slots: SlotCount = 0
    dropout_probability: Probability = 0.0
    mid_round_dropout_fraction: Probability = 0.4
    training_time_log_sigma: Annotated[float, Meta(ge=0, le=10)] = 0.1
    group_size: SiteCount | None = None
    offline_sites: SiteRange = (0, 0)
    offline_count: Annotated[int, Meta(ge=0)] = 0
    overrides: tuple[SiteOverride, ...] = ()

    def get_training_slots(self, site_index: int) -> int:
        """Return 0 for no limit. Of several overrides that include the site, the last one wins."""
        for override in reversed(self.overrides):
            if site_index in range(*override.sites):
                return override.training_slots
        return self.training_slots


class LinkOverride(_Table, frozen=True, kw_only=True):
    """Of several overrides that include a site, the last one wins.

    Attributes:
        sites: A half-open range of site indices.
        megabits_per_second: Replaces the value of [links].
        round_trip_ms: Replaces the value of [links].
    """

    sites: SiteRange
    megabits_per_second: MegabitsPerSecond | None = None
    round_trip_ms: RoundTripMs | None = None


class LinksTable(_Table, frozen=True, kw_only=True):
    """The sites' links, which are shaped below TLS, with a queue of 32 KiB.

    They do not model packet loss, slow start or IP headers. Traffic between replicas is not shaped.

    Attributes:
        megabits_per_second: Per site and direction, shared by its connections to all replicas.
        round_trip_ms: A new connection takes one extra round trip, as with TCP.
        overrides: Other links for some sites.
    """

    megabits_per_second: MegabitsPerSecond = 1000.0
    round_trip_ms: RoundTripMs = 0.0
    overrides: tuple[LinkOverride, ...] = ()


class AggregationTable(_Table, frozen=True, kw_only=True):
    """The roster's constants, and the rungs and deadlines of all studies.

    Attributes:
        minimum_cohort_size: K, by default ceil(2n/3). Simulated sites consent to any value.
        colluder_count: c, by default floor(n/10), and at most K - 2.
        rung_epochs: As in a study file.
        deadline_base_seconds: As in a study file.
        deadline_cost_factor: As in a study file.
    """

    minimum_cohort_size: int | None = None
    colluder_count: int | None = None
    rung_epochs: tuple[Annotated[int, Meta(ge=1, le=1_000_000)], ...] = (1, 3, 9, 27)
    deadline_base_seconds: PositiveFloat = 15.0
    deadline_cost_factor: NonNegativeFloat = 12.0


class PrivacyOverride(_Table, frozen=True, kw_only=True):
    """Of several overrides that include a site, the last one wins.

    Attributes:
        sites: A half-open range of site indices.
        epsilon: Replaces the value of [privacy].
        validation_records: Replaces the value of [privacy].
    """

    sites: SiteRange
    epsilon: Epsilon | None = None
    validation_records: PositiveInt | None = None


class PrivacyTable(_Table, frozen=True, kw_only=True):
    """Each site's budgets. The studies share all of them in proportion to their trial counts.

    Attributes:
        epsilon: As in a policy. With 0, the site declines everything.
        delta: As in a policy.
        validation_records: As in a policy.
        minimum_total_noise: As in a policy.
        exposure_budget: As in a policy.
        total_noise: Bypasses the planner, as in a study file.
        overrides: Other budgets for some sites.
    """

    epsilon: Epsilon = 3.0
    delta: Annotated[float, Meta(gt=0, lt=1)] = 1e-6
    validation_records: PositiveInt = 2000
    minimum_total_noise: Annotated[float, Meta(ge=0, le=MAX_TOTAL_NOISE)] = 0.2
    exposure_budget: Exposure = DEFAULT_EXPOSURE_BUDGET
    total_noise: Annotated[float, Meta(gt=0, le=MAX_TOTAL_NOISE)] | None = None
    overrides: tuple[PrivacyOverride, ...] = ()


class StudiesTable(_Table, frozen=True, kw_only=True):
    """One or more like studies. A scenario has at most 1,000 in all.

    Attributes:
        name: With a `count` above 1, the studies are NAME-0, NAME-1 and so on.
        objective: `package.module:ClassName`.
        objective_seed: The objective's seed, by default `seed`. It is the same for all `count`
            studies, whose search seeds differ.
        count: The number of studies.
        trial_count: As in a study file.
        concurrent_trials: As in a study file.
        seconds_per_epoch: A training takes this, times the epochs since the site's checkpoint, the
            objective's `compute_epoch_costs` and the jitter.
        arrival_seconds: When the first study is submitted.
        arrival_interval_seconds: The time between the submissions of two studies.
        enrolled_sites: A half-open range, by default of all sites. The others decline the study.
        sampler: As in a study file.
        priority: As in a study file.
        record_cap: As in a study file.
        baseline: A value for each of the objective's settings, as in a study file.
    """

    name: Annotated[str, Meta(min_length=1, max_length=95)]
    objective: str
    objective_seed: Seed | None = None
    count: Annotated[int, Meta(ge=1, le=MAX_STUDY_COUNT)] = 1
    trial_count: Annotated[int, Meta(ge=1, le=1_000_000)]
    concurrent_trials: Annotated[int, Meta(ge=1, le=100_000)] = 16
    seconds_per_epoch: PositiveFloat = 1.0
    arrival_seconds: NonNegativeFloat = 0.0
    arrival_interval_seconds: NonNegativeFloat = 0.0
    enrolled_sites: SiteRange | None = None
    sampler: Literal["gaussian_process", "random"] = "gaussian_process"
    priority: PositiveFloat = 1.0
    record_cap: PositiveInt | None = None
    baseline: dict[str, Any] | None = None

    def list_names(self) -> list[str]:
        if self.count == 1:
            return [self.name]
        return [f"{self.name}-{number}" for number in range(self.count)]


class ConsortiumScenario(_Table, frozen=True, kw_only=True):
    """The part of a scenario that all simulators share: everything but the studies.

    Attributes:
        name: Is copied to the report.
        seed: Seeds the objectives, training times, dropouts and search, but never keys, masks or
            noise. Real timing makes runs differ all the same.
        time_limit_seconds: The run stops then, and fails.
        replica_count: 1 uses the embedded store. 3 and 5 need `etcd` on PATH.
        sites: The sites' number, slots and dropouts.
        links: The sites' links.
        aggregation: K, c, the rungs and the deadlines.
        privacy: The sites' budgets.
        faults: The faults to inject, each with a `kind`. One that needs a leader waits for one.
    """

    name: str = "scenario"
    seed: Seed = 0
    time_limit_seconds: PositiveFloat = 900.0
    replica_count: Literal[1, 3, 5] = 1
    sites: SitesTable
    links: LinksTable = LinksTable()
    aggregation: AggregationTable = AggregationTable()
    privacy: PrivacyTable = PrivacyTable()
    faults: Annotated[tuple[AnyFault, ...], Meta(max_length=1000)] = ()

    @property
    def minimum_cohort_size(self) -> int:
        configured = self.aggregation.minimum_cohort_size
        return compute_default_cohort_size(self.sites.count) if configured is None else configured

    @property
    def colluder_count(self) -> int:
        configured = self.aggregation.colluder_count
        return (
            compute_default_colluder_count(self.sites.count) if configured is None else configured
        )

    def list_online_sites(self) -> list[int]:
        """Return all sites but `offline_sites` and `offline_count` random others."""
        offline_range = range(*self.sites.offline_sites)
        candidates = [index for index in range(self.sites.count) if index not in offline_range]
        rng = random.Random(f"offline sites {self.seed}")
        return sorted(rng.sample(candidates, len(candidates) - self.sites.offline_count))


class Scenario(ConsortiumScenario, frozen=True, kw_only=True):
    """A scenario. Its times are seconds after all online sites have connected.

    Attributes:
        target_regret: The true regret that defines the time to target.
        objective_directory: Is searched for objective modules. It is relative to the scenario file,
            and absolute once that is loaded.
        studies: The studies to submit.
    """

    target_regret: Annotated[float, Meta(gt=0, le=1)] = 0.02
    objective_directory: str = "."
    studies: Annotated[tuple[StudiesTable, ...], Meta(min_length=1)]

    def __post_init__(self) -> None:
        self._validate_aggregation()
        self._validate_site_ranges()
        self._validate_offline_sites()
        self._validate_studies()
        self._validate_faults()

    def _validate_offline_sites(self) -> None:
        sites = self.sites
        if len(range(*sites.offline_sites)) + sites.offline_count >= sites.count:
            raise InputError(
                f"sites.offline_sites = {list(sites.offline_sites)} and sites.offline_count = "
                f"{sites.offline_count} leave none of sites.count = {sites.count} online"
            )

    def _validate_aggregation(self) -> None:
        site_count = self.sites.count
        if not 0 <= self.colluder_count <= site_count - 2:
            raise InputError(
                f"aggregation.colluder_count = {self.colluder_count} must be between 0 and "
                f"{site_count - 2} (sites.count - 2)"
            )
        if not self.colluder_count + 2 <= self.minimum_cohort_size <= site_count:
            raise InputError(
                f"aggregation.minimum_cohort_size = {self.minimum_cohort_size} must be between "
                f"aggregation.colluder_count = {self.colluder_count} plus 2 and "
                f"sites.count = {site_count}"
            )
        if (self.sites.group_size or 1) > site_count:
            raise InputError(
                f"sites.group_size = {self.sites.group_size} must be between 1 and "
                f"sites.count = {site_count}"
            )
        epochs = list(self.aggregation.rung_epochs)
        if not 1 <= len(epochs) <= MAX_RUNG_COUNT or epochs != sorted(set(epochs)):
            raise InputError(
                f"aggregation.rung_epochs = {epochs} must be 1 to {MAX_RUNG_COUNT} strictly "
                "increasing values"
            )

    def _iterate_site_ranges(self) -> Iterator[tuple[str, SiteRange | None]]:
        yield "sites.offline_sites", self.sites.offline_sites
        for index, site_override in enumerate(self.sites.overrides):
            yield f"sites.overrides[{index}].sites", site_override.sites
        for index, link_override in enumerate(self.links.overrides):
            yield f"links.overrides[{index}].sites", link_override.sites
        for index, privacy_override in enumerate(self.privacy.overrides):
            yield f"privacy.overrides[{index}].sites", privacy_override.sites
        for index, table in enumerate(self.studies):
            yield f"studies[{index}].enrolled_sites", table.enrolled_sites
        for index, fault in enumerate(self.faults):
            if isinstance(fault, SiteFault | DisconnectLeader):
                yield f"faults[{index}].sites", fault.sites

    def _validate_site_ranges(self) -> None:
        for key, bounds in self._iterate_site_ranges():
            if bounds is not None and not 0 <= bounds[0] <= bounds[1] <= self.sites.count:
                raise InputError(
                    f"{key} = {list(bounds)} must be a half-open range [a, b] with "
                    f"0 <= a <= b <= sites.count = {self.sites.count}"
                )

    def _validate_studies(self) -> None:
        study_count = sum(table.count for table in self.studies)
        if study_count > MAX_STUDY_COUNT:
            raise InputError(f"studies.count sums to {study_count}; the limit is {MAX_STUDY_COUNT}")
        name_counts: Counter[str] = Counter()
        for index, table in enumerate(self.studies):
            name_counts.update(table.list_names())
            name, name_count = name_counts.most_common(1)[0]
            if name_count > 1:
                raise InputError(
                    f"studies[{index}].name = {table.name!r} repeats the study name {name!r}; "
                    "names must be unique"
                )

    def _validate_faults(self) -> None:
        study_names = {name for table in self.studies for name in table.list_names()}
        for index, fault in enumerate(self.faults):
            if isinstance(fault, KillReplicas) and fault.replica_count > self.replica_count:
                raise InputError(
                    f"faults[{index}].replica_count = {fault.replica_count} must be between 1 and "
                    f"replica_count = {self.replica_count}"
                )
            if isinstance(fault, IsolateLeader | DisconnectLeader) and self.replica_count == 1:
                raise InputError(
                    f"faults[{index}].kind = {fault.kind!r} needs replica_count = 3 or 5, "
                    "but replica_count = 1"
                )
            if isinstance(fault, CancelStudy) and fault.study not in study_names:
                raise InputError(
                    f"faults[{index}].study = {fault.study!r} must be the name of a study, "
                    f"such as {min(study_names)!r}"
                )


def load_scenario(path: Path, seed: int | None = None) -> Scenario:
    """Read and validate a scenario file. `seed` replaces the file's seed."""
    mapping = read_toml_file(path)
    if seed is not None:
        mapping["seed"] = seed
    scenario = convert_mapping(mapping, Scenario, str(path))
    objective_directory = (path.parent / scenario.objective_directory).resolve()
    return msgspec.structs.replace(scenario, objective_directory=str(objective_directory))
