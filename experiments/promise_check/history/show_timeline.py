"""Prints a run's faults and log records. Usage: show_timeline.py RUN_DIRECTORY FIRST_SECOND
LAST_SECOND [SITE_INDEX...]

The trainings of each SITE_INDEX are included. Ids omit the roster version, and site sets are
hexadecimal bitmaps.
"""

import base64
import json
import sys
from pathlib import Path

import msgspec

from blindtune.protocol.records import decode_record

SHOWN_FIELDS = {
    "round_id",
    "round_ids",
    "evaluation_ids",
    "outcomes",
    "outcome",
    "sites",
    "survivors",
    "participants",
    "cohorts",
    "split_members",
    "slack",
    "noise_factors",
    "site_indices",
    "first_trial_id",
    "study_indices",
    "kinds",
    "study_index",
    "state",
    "end_reason",
    "trial_count",
}
directory, first_second, last_second = Path(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3])


def format_value(value):
    if isinstance(value, bytes):
        return value[::-1].hex()
    if isinstance(value, list) or hasattr(value, "tolist"):
        return ",".join(
            format_value(item) for item in (value if isinstance(value, list) else value.tolist())
        )
    return (
        str(value % 2**32)
        if isinstance(value, int)
        else f"{value:.3g}"
        if isinstance(value, float)
        else str(value)
    )


events = [json.loads(line) for line in (directory / "history.jsonl").read_text().splitlines()]
start_time = next(event["time"] for event in events if event["kind"] == "phase")
lines = [
    (event.pop("time"), "** " + " ".join(map(str, event.values())))
    for event in events
    if event["kind"] in ("fault", "links", "slowdown", "unexpected_exit")
]
for payload in {
    index: payload
    for event in events
    if event["kind"] == "log"
    for index, _, payload in event["entries"]
    if payload
}.values():
    record = decode_record(base64.b64decode(payload))
    fields = msgspec.structs.asdict(getattr(record.event, "plan", record.event))
    lines.append(
        (
            record.time,
            " ".join(
                [
                    type(record.event).__name__,
                    *(
                        f"{name}={format_value(value)}"
                        for name, value in fields.items()
                        if name in SHOWN_FIELDS
                    ),
                ]
            ),
        )
    )
for site in sys.argv[4:]:
    for event in map(json.loads, (directory / f"training-{site}.jsonl").read_text().splitlines()):
        if event["kind"] != "progress":
            lines.append(
                (
                    event["time"],
                    f"   site {site} {event['kind']} "
                    + " ".join(str(event.get(name, "")) for name in ("study", "trial", "epochs")),
                )
            )
for time, line in sorted(lines, key=lambda pair: pair[0]):
    if first_second <= time - start_time <= last_second:
        print(f"{time - start_time:7.2f} {line[:220]}")
