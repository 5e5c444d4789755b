"""Times `blindtune evaluate` by file size, with three replicas and four sites on fast links."""

import argparse
import asyncio
import json
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.model_download import EXPECTED_SCORE, start_consortium, write_models
from blindtune.simulation.cluster import workers

OPTIONS = argparse.Namespace(
    site_count=4, slot_count=1, link_mbit=10_000, round_trip_ms=0, process_count=1
)


async def run_command(directory, *arguments):
    """Return the seconds and the output of a successful command."""
    kit, start_time = directory / "consortium/kits/users/researcher", time.monotonic()
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "blindtune", *arguments, "--kit", kit),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
    )
    output, errors = await process.communicate()
    assert process.returncode == 0, errors
    return time.monotonic() - start_time, output


async def time_commands(directory, megabytes, repeat_count):
    paths = write_models(directory, megabytes, 2 * repeat_count + 1)
    async with start_consortium(directory, paths, OPTIONS):
        upload_seconds, _ = await run_command(directory, "model", "upload", paths.pop())
        print(f"{megabytes:g} MB: `model upload` of one file {upload_seconds:.1f} s")
        for first, second in zip(paths[::2], paths[1::2], strict=True):
            arguments = ["evaluate", f"--model={first}", f"--against={second}", "--json"]
            arguments += ["--trainer=joint", "--metric=accuracy"]
            forecast_seconds, _ = await run_command(directory, *arguments, "--dry-run")
            seconds, output = await run_command(directory, *arguments)
            repeat_seconds, _ = await run_command(directory, *arguments)
            for score in (item["score"] for item in json.loads(output)["comparison"]["scores"]):
                margin = score["estimate"] - score["lower_bound"]
                assert abs(score["estimate"] - EXPECTED_SCORE) < 3 * margin
            print(
                f"  evaluate {seconds:.1f} s, repeated {repeat_seconds:.1f} s, "
                f"--dry-run {forecast_seconds:.1f} s"
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("megabytes", type=float, nargs="*", default=[0.001, 20, 268])
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    workers.prepare_workers([])
    for megabytes in options.megabytes:
        with tempfile.TemporaryDirectory() as directory:
            asyncio.run(time_commands(Path(directory), megabytes, options.repeat_count))


if __name__ == "__main__":
    main()
