"""The program under test, and the processes and ports that one run takes."""

import itertools
import json
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from .record import Json

# No promise has a time in it short of 72 hours, so this only ends a run that is stuck.
PATIENCE_S = 600


def until(holds: Callable[[], object], seconds: float = PATIENCE_S) -> bool:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.3)
    return True


class CommandError(Exception):
    pass


class Program:
    def __init__(self, path: Path, folder: Path, first_port: int) -> None:
        self.path = path.resolve()
        self.folder = folder
        self.ports = itertools.count(first_port)
        self._children: list[subprocess.Popen[bytes]] = []
        self._spawning, self._is_stopped = threading.Lock(), False

    def attempt(self, *args: str, given: str = "") -> "subprocess.CompletedProcess[str]":
        return subprocess.run(
            [self.path, *args],
            cwd=self.folder,
            input=given,
            capture_output=True,
            encoding="utf-8",
            timeout=PATIENCE_S,
            check=False,
        )

    def run(self, *args: str, given: str = "") -> str:
        done = self.attempt(*args, given=given)
        if done.returncode != 0:
            raise CommandError(f"harbor {' '.join(args)}: {done.returncode}: {done.stderr.strip()}")
        return done.stdout

    def lines(self, *args: str) -> list[Json]:
        return [json.loads(line) for line in self.run(*args).split("\n") if line]

    def spawn(self, log_name: str, *args: str) -> "subprocess.Popen[bytes]":
        with self._spawning, (self.folder / f"{log_name}.log").open("ab") as log:
            if self._is_stopped:
                raise CommandError("the run is over")
            child = subprocess.Popen(
                [self.path, *args], cwd=self.folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
            self._children.append(child)
        return child

    def stop_all(self) -> None:
        """A fault that is still being played may not start anything afterwards."""
        with self._spawning:
            self._is_stopped = True
        for child in self._children:
            child.kill()
            child.wait()
