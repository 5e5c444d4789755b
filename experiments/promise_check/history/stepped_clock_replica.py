"""Runs `blindtune coordinator`, with the seconds in the file clock-REPLICA added to its wall clock.

Only the product sees the step: gRPC stops if Python's clock and the C library's differ.
"""

import sys
import time
from pathlib import Path
from types import SimpleNamespace

from blindtune import clocks
from blindtune.cli.main import main

if __name__ == "__main__":
    path = Path(f"clock-{Path(sys.argv[2]).name}")

    def read_wall_time():
        return time.time() + float(path.read_text())

    clocks.time = SimpleNamespace(**vars(time) | {"time": read_wall_time})
    main()
