"""python3 -m checks.upgrade OLD NEW lets one release leave work waiting, which the other must finish.

It exits with 0 if all held, with 1 after a breach, and with 2 if a story could not be played to its end.
"""

import argparse
import shutil
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .calls import calls
from .mail import mail
from .neighbours import neighbours
from .world import World

STORIES = (mail, calls, neighbours)
PORTS_EACH = 40


def is_played_to_its_end(story: Callable[[World], None], world: World) -> bool:
    try:
        story(world)
    except Exception:
        traceback.print_exc()
        return False
    return True


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m checks.upgrade", description=__doc__)
    parser.add_argument("old", type=Path, help="the program of 0.4.0 or later")
    parser.add_argument("new", type=Path)
    parser.add_argument("--port", type=int, default=23800, help="the first of 120 loopback ports")
    args = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="harbor-upgrade-"))
    (folder / "harbor-scratch").touch()
    print(f"Logs and disks are in {folder}, which stays if the check fails.")
    worlds = [
        World(args.old, args.new, folder / story.__name__, args.port + PORTS_EACH * at)
        for at, story in enumerate(STORIES)
    ]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ThreadPoolExecutor() as pool:
        try:
            are_whole = list(pool.map(is_played_to_its_end, STORIES, worlds))
        finally:
            for world in worlds:
                world.close()
    if breaches := [breach for world in worlds for breach in world.breaches]:
        print(f"Breaches: {len(breaches)}. The first is: {breaches[0]}")
        return 1
    if not all(are_whole):
        print("A story stopped early, so this run shows nothing.")
        return 2
    shutil.rmtree(folder)
    print("Everything opened and arrived once and in order, and the old commands work.")
    return 0


sys.exit(main())
