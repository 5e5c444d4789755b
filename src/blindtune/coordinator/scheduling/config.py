"""The scheduler's parameters. journal/scheduler.md has the measurements behind the defaults."""

from dataclasses import dataclass, field, fields
from typing import Any

from blindtune.schema.errors import InputError


def _declare_parameter(default: float, low: float, high: float = 1e9) -> Any:
    return field(default=default, metadata={"range": (low, high)})


@dataclass(frozen=True)
class SchedulerConfig:
    """Times are in seconds.

    Attributes:
        deadline_safety: A queued evaluation may take this many times its predicted time.
        lookahead: An evaluation waits in queues for at most this many times its training time.
        assignment_margin: The fraction of K by which an assignment exceeds K.
        straggler_factor: A group keeps up if it takes at most this many times as long as most.
        overdue_deviations: The standard deviations of log time after which a training is overdue.
        abort_probability: The bound for a round that evaluations share.
        retry_count: After this many aborted rounds, every attempt is planned like a last one.
        failover_seconds: The time that a deadline's reserve allows for an election.
        tolerated_delay: The queueing delay above which admission slows, and the least lag
            for which a round waits.
        window_safety: The releases must be this many times as fast as the open deadlines need.
        initial_rate: The evaluations that a new leader opens per second.
        waits_for_first_round: It opens none before a round's preparation has measured the sites.
        rate_growth: That rate's relative growth per second while it limits admission.
        scan_seconds: The least interval of the work that grows with the open evaluations.
        interval_per_site: A round costs each site's link this much per site of the roster.
        interval_per_pair: A round costs the leader's link this much per pair of sites.
        max_split_noise: Nothing opens while split groups raise the noise of a mean above this
            fraction of the score range, and by more than `max_split_noise_ratio`.
    """

    deadline_safety: float = _declare_parameter(2.0, 1)
    lookahead: float = _declare_parameter(2.0, 0)
    assignment_margin: float = _declare_parameter(0.1, 0)
    straggler_factor: float = _declare_parameter(1.5, 1)
    overdue_deviations: float = _declare_parameter(2.5, 0, 20)
    abort_probability: float = _declare_parameter(2e-3, 1e-9, 1)
    retry_count: int = _declare_parameter(3, 1)
    failover_seconds: float = _declare_parameter(2.0, 0)
    tolerated_delay: float = _declare_parameter(0.65, 0.01)
    window_safety: float = _declare_parameter(2.5, 0.01)
    initial_rate: float = _declare_parameter(2000.0, 1)
    waits_for_first_round: bool = _declare_parameter(False, 0, 1)
    rate_growth: float = _declare_parameter(0.2, 0, 10)
    scan_seconds: float = _declare_parameter(0.1, 0.001, 0.25)
    interval_per_site: float = _declare_parameter(0.003, 0)
    interval_per_pair: float = _declare_parameter(3.2e-6, 0)
    max_split_noise: float = _declare_parameter(0.1, 0)
    max_split_noise_ratio: float = _declare_parameter(4.0, 1)

    def __post_init__(self) -> None:
        for parameter in fields(self):
            value, (low, high) = getattr(self, parameter.name), parameter.metadata["range"]
            if not low <= value <= high:
                raise InputError(f"{parameter.name} = {value} must be in [{low:g}, {high:g}]")


def create_config(core_count: int) -> SchedulerConfig:
    """Return the defaults. Below 16 cores, a new leader starts more slowly in proportion."""
    rate = SchedulerConfig.initial_rate * min(core_count / 16, 1)
    return SchedulerConfig(initial_rate=rate, waits_for_first_round=core_count < 4)
