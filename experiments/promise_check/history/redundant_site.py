"""Runs `blindtune`, with redundant connections in two of every three periods of 7 s.

Loopback loses no packet, so a site would never open them.
"""

import os
import time

from blindtune.cli.main import main
from blindtune.site.runtime.redundancy import LossDetector

LossDetector.needs_copies = property(lambda _: (time.time() // 7 + os.getpid()) % 3 > 0)

if __name__ == "__main__":
    main()
