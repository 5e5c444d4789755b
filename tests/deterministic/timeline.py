"""Prints a seed's run in the order of time: `python -m tests.deterministic.timeline 5099`."""

from collections.abc import Callable, Sequence
from typing import Annotated, Any

import msgspec
import numpy as np
import typer

from blindtune.protocol.records import decode_record
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from blindtune.simulation.trace.packing import unpack_batches
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.generator import generate_scenario
from tests.deterministic.seeds import list_variants
from tests.deterministic.verdict import verify_campaign

_MAX_LINE_LENGTH = 170


def format_value(value: Any) -> str:
    """Omit defaults and keys, and show an id as its roster version and its remainder."""
    match value:
        case msgspec.Struct():
            fields = (
                f"{field.name}={text}"
                for field in msgspec.structs.fields(value)
                if (text := format_value(getattr(value, field.name)))
                not in ("", "[]", format_value(field.default))
            )
            return f"{type(value).__name__}({' '.join(fields)})"
        case np.ndarray():
            return format_value(value.tolist())
        case list() | tuple():
            return f"[{','.join(map(format_value, value))}]"
        case bytes():
            return value.hex() if len(value) <= 4 else ""
        case float():
            return f"{value:.2f}"
        case int() if 0 < value // IDS_PER_ROSTER_VERSION < 100:
            return "{}:{}".format(*divmod(value, IDS_PER_ROSTER_VERSION))
    return str(value)


def print_timeline(cluster: VirtualCluster, site_indices: Sequence[int] = ()) -> None:
    """Run `cluster`. Print its faults, records, failures and the traces of `site_indices`."""
    scenario = cluster.scenario
    lines = [(item.at_seconds, f"FAULT {format_value(item)}") for item in scenario.faults]
    append_payload: Callable[[int, int, bytes], bool] = cluster.log.append_payload

    def record_payload(term: int, index: int, payload: bytes) -> bool:
        if is_appended := append_payload(term, index, payload):
            record = decode_record(payload)
            text = f"term {term} at {record.time - START_TIME:.2f}: {format_value(record.event)}"
            lines.append((cluster.loop.get_elapsed_seconds(), text))
        return is_appended

    cluster.log.append_payload = record_payload  # type: ignore[method-assign,assignment]
    failures = verify_campaign(cluster).failures
    for index in site_indices:
        for event in cluster.traces.events[index]:
            packed_ids = getattr(event, "evaluation_ids", None)
            ids = unpack_batches([packed_ids] if packed_ids else [])[0]
            text = f"    site {index}: {format_value(event)} {format_value(ids)}"
            lines.append((event.time - START_TIME, text))
    for table in (scenario.sites, scenario.links, scenario.aggregation, *scenario.studies):
        print(format_value(table))
    print(f"replicas={scenario.replica_count} handshake={scenario.handshake_round_trips}")
    for seconds, text in sorted(lines, key=lambda line: line[0]):
        print(f"{seconds:6.2f} {text}"[:_MAX_LINE_LENGTH])
    print(*failures, sep="\n")


def print_seed(
    seed: int,
    variant: Annotated[str, typer.Option(help="The name after a failure, if any.")] = "",
    site: Annotated[list[int] | None, typer.Option(help="Also print this site's trace.")] = None,
) -> None:
    """Print a seed's faults, records and failures. Times are virtual seconds."""
    scenario = generate_scenario(seed)
    cluster = VirtualCluster(list_variants(scenario)[variant] if variant else scenario)
    print_timeline(cluster, site or ())


if __name__ == "__main__":
    typer.run(print_seed)
