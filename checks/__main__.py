"""python3 -m checks HARBOR plays a storm on real processes, and checks what its clients saw."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import NoReturn

from .judge import judge, tally, unfinished
from .network import FAST_RADIO, LORA
from .planted import PLANTED, unnoticed
from .program import Program
from .record import Fault, Record
from .story import Story
from .town import Size, Town

SHORT = Size(
    FAST_RADIO,
    gap_s=0.7,
    rounds_of_faults=2,
    longest_fault_s=4,
    slow_file_bytes=40_000,
    burst=100,
    backlog_bytes=40_000,
    chats_by_radio=False,
    plays_slow_acts=False,
)
LONG = Size(
    LORA,
    gap_s=1.5,
    rounds_of_faults=5,
    longest_fault_s=15,
    slow_file_bytes=6000,
    burst=1000,
    backlog_bytes=16_000,
    chats_by_radio=True,
    plays_slow_acts=True,
)
BREACHES_PRINTED = 30


def play(program: Program, size: Size, seed: int) -> Record:
    record, start = Record(), time.monotonic()
    town = Town(program, record, size, seed)
    story = Story(town)

    def close() -> None:
        town.close()
        program.stop_all()
        record.save(program.folder / "record.jsonl")

    def abandon(*_: object) -> NoReturn:
        """Threads may be waiting for an app, so it does not wait for them."""
        try:
            close()
            left = unfinished(story.as_if_over())[:BREACHES_PRINTED]
            print("Stopped, with this unfinished:", *left, sep="\n", flush=True)
        finally:
            os._exit(1)

    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, abandon)
    try:
        for act in story.acts():
            print(f"{time.monotonic() - start:4.0f} s  {act.__name__}", flush=True)
            act()
    except Exception:
        traceback.print_exc()
        abandon()
    close()
    print(f"{time.monotonic() - start:4.0f} s  over")
    return record


def report(record: Record) -> bool:
    print(f"Checked: {tally(record)}, faults {len(record.of(Fault))}.")
    breaches = judge(record) or list(unnoticed(record))
    for breach in breaches[:BREACHES_PRINTED]:
        print(breach)
    if breaches:
        print(f"Breaches: {len(breaches)}.")
    else:
        print(f"Every promise held, and all {len(PLANTED)} planted faults were noticed.")
    return not breaches


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m checks", description=__doc__)
    parser.add_argument("harbor", type=Path, help="the program, or with --judge a saved record.jsonl")
    parser.add_argument("--judge", action="store_true", help="only check a saved record")
    parser.add_argument("--long", action="store_true", help="more mail and faults, on emulated SX1262 radios")
    parser.add_argument("--seed", type=int, default=1, help="draws the faults and the chatter")
    parser.add_argument("--port", type=int, default=23700, help="the first of 70 loopback ports")
    args = parser.parse_args()
    if args.judge:
        return 0 if report(Record.load(args.harbor)) else 1
    folder = Path(tempfile.mkdtemp(prefix="harbor-check-"))
    (folder / "harbor-scratch").touch()
    print(f"Logs, disks and the record are in {folder}, which stays if the check fails.")
    if not report(play(Program(args.harbor, folder, args.port), LONG if args.long else SHORT, args.seed)):
        return 1
    shutil.rmtree(folder)
    return 0


sys.exit(main())
