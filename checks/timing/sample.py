"""Runs `harbor run`, and notes in OUT/samples.jsonl what each of its processes does, as Linux counts it."""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

STEP_S = 2.0


class Sample(NamedTuple):
    computing_s: float
    """Summed over its threads, since its start."""
    awaiting_core_s: float
    is_on_disk: bool
    """One of its threads is in an uninterruptible sleep, as during a sync."""


def sample(process: Path) -> Sample:
    computing_ns, awaiting_ns, is_on_disk = 0, 0, False
    for thread in (process / "task").iterdir():
        ran, waited, _ = (thread / "schedstat").read_text().split()
        computing_ns, awaiting_ns = computing_ns + int(ran), awaiting_ns + int(waited)
        is_on_disk |= (thread / "stat").read_text().rpartition(") ")[2].startswith("D")
    return Sample(computing_ns / 1e9, awaiting_ns / 1e9, is_on_disk)


def sample_all(run: Path) -> dict[str, Sample]:
    """By node, and under "lab" for the process that has the apps and the emulator."""
    samples = {"lab": sample(run)}
    for children in run.glob("task/*/children"):
        for child in children.read_text().split():
            process = Path("/proc", child)
            config = (process / "cmdline").read_text().split("\0")[2]
            samples[Path(config).parent.name.partition("-")[2]] = sample(process)
    return samples


def latest_event_s(history: Path) -> float | None:
    with history.open("rb") as file:
        file.seek(max(0, history.stat().st_size - 4096))
        whole_lines = file.read().split(b"\n")[1:-1]
    return float(json.loads(whole_lines[-1])["t"]) if whole_lines else None


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m checks.timing.sample", description=__doc__)
    parser.add_argument("harbor", type=Path)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("options", nargs=argparse.REMAINDER, help="more options of harbor run")
    given = parser.parse_args()
    run = subprocess.Popen(
        [given.harbor.resolve(), "run", given.scenario, "--out", given.out, *given.options]
    )
    lines = []
    while run.poll() is None:
        time.sleep(STEP_S)
        try:
            event_s, clock_s = latest_event_s(given.out / "history.jsonl"), time.monotonic()
            processes = sample_all(Path("/proc", str(run.pid)))
        except (OSError, IndexError):
            continue  # The run is starting or ending.
        lines.append(json.dumps({"clock_s": clock_s, "event_s": event_s, "processes": processes}) + "\n")
    (given.out / "samples.jsonl").write_text("".join(lines))
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
