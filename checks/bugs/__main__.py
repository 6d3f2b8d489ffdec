"""Plays each bug's script on real processes, side by side, each in a network namespace of its own.

The scripts that open.txt names are expected to fail. Any other that fails makes the exit code 1.
"""

import argparse
import json
import math
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path

HERE = Path(__file__).resolve().parent
RIG = HERE / "rig"
SECONDS = HERE / "seconds.json"
LIMIT_S = 900
FIRST_PORT = "20000"


class Verdict(Enum):
    PASSED = "pass"
    FAILED = "FAIL"
    BROKE = "BROKE"
    STILL_OPEN = "open"
    OPEN_BUT_BROKE = "BROKE?"
    MARKED_BUT_PASSED = "MENDED?"


@dataclass(frozen=True)
class Run:
    harbor: Path
    is_control: bool
    logs: Path | None
    open_bugs: frozenset[str]
    seconds: dict[str, int] = field(default_factory=dict)

    def play(self, script: Path) -> Verdict:
        start = time.monotonic()
        has_passed, output = self.execute(script)
        self.seconds[script.stem] = round(time.monotonic() - start)
        if self.logs:
            (self.logs / f"{script.stem}.log").write_text(output)
        last = output.strip().rsplit("\n", 1)[-1]
        has_verdict = last.startswith("expected:") and "the script itself broke" not in last
        if script.stem in self.open_bugs:
            failure = Verdict.STILL_OPEN if has_verdict else Verdict.OPEN_BUT_BROKE
            verdict = Verdict.MARKED_BUT_PASSED if has_passed else failure
        else:
            verdict = Verdict.PASSED if has_passed else Verdict.FAILED if has_verdict else Verdict.BROKE
        name = f"{script.parent.name}/{script.stem} ({self.seconds[script.stem]} s)"
        cause = "" if has_passed else f": {last[:400]}" if has_verdict else f":\n{output[-1500:]}"
        print(f"{verdict.value:7} {name}{cause}\n", end="", flush=True)
        return verdict

    def execute(self, script: Path) -> tuple[bool, str]:
        env = {**os.environ, "PYTHONPATH": str(RIG), "PYTHONDONTWRITEBYTECODE": "1"}
        if self.is_control:
            env["CONTROL"] = "1"
        isolate = ["unshare", "-n" if os.getuid() == 0 else "-rn"]
        # Modems' threads then get no real-time priority, as for any other user.
        isolate += ["setpriv", "--bounding-set", "-sys_nice"]
        isolate += ["sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
        child = subprocess.Popen(
            [*isolate, sys.executable, str(script), str(self.harbor.resolve()), FIRST_PORT],
            env=env,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            start_new_session=True,
        )
        try:
            output = child.communicate(timeout=LIMIT_S)[0]
        except subprocess.TimeoutExpired:
            os.killpg(child.pid, signal.SIGKILL)
            output = child.communicate()[0] + f"\nno verdict in {LIMIT_S} s"
        return child.returncode == 0, output


def read_open_bugs(scripts: list[Path]) -> frozenset[str]:
    lines = (HERE / "open.txt").read_text().splitlines()
    names = frozenset(line for line in lines if line and not line.startswith("#"))
    if unknown := names - {script.stem for script in scripts}:
        sys.exit(f"open.txt names no script: {', '.join(sorted(unknown))}")
    return names


def choose(scripts: list[Path], word: str) -> list[Path]:
    chosen = [script for script in scripts if word in (script.stem, script.parent.name)]
    return chosen or sys.exit(f"no such script or group: {word}")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m checks.bugs", description=__doc__)
    parser.add_argument("harbor", type=Path)
    parser.add_argument("names", nargs="*", help="groups or scripts; all of them if there are none")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that all pass")
    # A script mostly waits.
    parser.add_argument("--jobs", type=int, default=4 * len(os.sched_getaffinity(0)))
    parser.add_argument("--logs", type=Path, help="a folder for each script's whole output")
    parser.add_argument("--save-times", action="store_true", help="note how long each took, in seconds.json")
    options = parser.parse_intermixed_args()
    if options.logs:
        options.logs.mkdir(parents=True, exist_ok=True)

    scripts = sorted(script for script in HERE.glob("*/*.py") if script.parent != RIG)
    open_bugs = frozenset[str]() if options.control else read_open_bugs(scripts)
    chosen = [script for word in options.names for script in choose(scripts, word)] or scripts
    # The longest start first, so that the others fill the time beside them. A new one may be long.
    seconds: dict[str, int] = json.loads(SECONDS.read_text())
    chosen.sort(key=lambda script: -seconds.get(script.stem, math.inf))
    run = Run(options.harbor, options.control, options.logs, open_bugs)
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(run.play, chosen))
    if options.save_times:
        seconds |= run.seconds
        kept = {script.stem: seconds[script.stem] for script in scripts if script.stem in seconds}
        SECONDS.write_text(json.dumps(kept, indent=0, sort_keys=True) + "\n")

    def named(*wanted: Verdict) -> list[str]:
        return [script.stem for script, verdict in zip(chosen, verdicts, strict=True) if verdict in wanted]

    failed = named(Verdict.FAILED, Verdict.BROKE)
    if mended := named(Verdict.MARKED_BUT_PASSED):
        print(f"These passed, so if they are mended take them out of open.txt: {', '.join(mended)}")
    if unsure := named(Verdict.OPEN_BUT_BROKE):
        print(f"These are expected to fail, but reached no verdict: {', '.join(unsure)}")
    if failed:
        print(f"These failed: {', '.join(failed)}")
    print(f"{len(named(Verdict.STILL_OPEN))} failed as expected")
    print(f"{len(named(Verdict.PASSED, Verdict.MARKED_BUT_PASSED))} passed, {len(failed)} failed")
    return 1 if failed else 0


sys.exit(main())
