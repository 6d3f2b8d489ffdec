#!/usr/bin/env python3
"""Runs a command, and saves what it and its children cost as JSON: cost.py FILE COMMAND...

The command's own threads are summed by name, which tells the lab's apps from its emulator.
"""

import json
import os
import resource
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

BLOCK_BYTES = 512


def main() -> int:
    started = time.monotonic()
    child = subprocess.Popen(sys.argv[2:])
    threads: dict[str, tuple[str, float]] = {}
    while child.poll() is None:
        with suppress(OSError):
            for task in Path(f"/proc/{child.pid}/task").iterdir():
                name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(") ", 1)
                threads[task.name] = name, sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")
        time.sleep(1)
    by_name: dict[str, float] = defaultdict(float)
    for name, seconds in threads.values():
        by_name[name.rstrip("-0123456789")] += seconds
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    cost = {"wall_s": time.monotonic() - started, "cpu_s": usage.ru_utime + usage.ru_stime, "threads": by_name,
            "written_bytes": usage.ru_oublock * BLOCK_BYTES, "peak_bytes": usage.ru_maxrss << 10}
    Path(sys.argv[1]).write_text(json.dumps(cost))
    return child.returncode


if __name__ == "__main__":
    sys.exit(main())
