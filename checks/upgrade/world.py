"""One story's folder, its processes under either release, and what has been sent and found there."""

import json
import random
import signal
import subprocess
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from ..network import toml
from ..program import Program, until
from ..record import Json

Child = subprocess.Popen[bytes]
Done = subprocess.CompletedProcess[str]

THEIRS = ("received", "pending", "missing", "unreadable")
PASSPHRASE = "correct horse battery\n"
NO_SUCH_CONTACT, TIMED_OUT = 3, 6
LISTEN, APPS, STATUS = range(3)


class StoryError(Exception):
    """The story can't go on."""


class World:
    def __init__(self, old: Path, new: Path, folder: Path, first_port: int) -> None:
        folder.mkdir()
        self.folder = folder
        self.old, self.new = Program(old, folder, first_port), Program(new, folder, first_port)
        self.ports = self.new.ports
        self.nodes: dict[str, Child] = {}
        self.cards: dict[str, str] = {}
        self.sent: dict[tuple[str, str], list[bytes]] = defaultdict(list)
        self.breaches: list[str] = []
        self._node_ports: dict[str, list[int]] = defaultdict(lambda: [next(self.ports) for _ in range(3)])
        self._dice = random.Random(1)

    def expect(self, holds: object, what: str) -> bool:
        if not holds:
            self.breaches.append(what)
            print("BREACH", what, flush=True)
        return bool(holds)

    def need(self, release: Program, holds: object, what: str) -> None:
        """Nothing can go on without this. It is a breach only in the new release."""
        if release is self.new:
            self.expect(holds, what)
        if not holds:
            raise StoryError(what)

    def run(self, release: Program, *args: object, codes: tuple[int, ...] = (0,), given: str = "") -> Done:
        done = release.attempt(*map(str, args), given=given)
        said = (done.stderr or done.stdout).strip()[-300:]
        command = " ".join(map(str, args))[:120]
        self.need(release, done.returncode in codes, f"`{command}` exits with {done.returncode}: {said}")
        return done

    def port(self, node: str, use: int) -> int:
        return self._node_ports[node][use]

    def node_table(self, name: str, **more: object) -> str:
        listen, apps, status = (f"127.0.0.1:{port}" for port in self._node_ports[name])
        places = {"address": listen, "listen": listen, "apps": apps, "status": status}
        return "[[node]]\n" + toml({"name": name, "kind": "gateway", "storage_mib": 64} | places | more)

    def config(self, node: str) -> Path:
        (path,) = self.folder.glob(f"*/nodes/{node}/node.toml")
        return path

    def fetch(self, node: str, path: str) -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.port(node, STATUS)}/{path}", timeout=5) as answer:
            return str(answer.read().decode())

    def status(self, node: str) -> Json:
        with suppress(OSError, ValueError):
            return dict(json.loads(self.fetch(node, "status")))
        return {}

    def start(self, release: Program, *names: str) -> None:
        self.nodes |= {name: release.spawn(name, "node", str(self.config(name))) for name in names}
        self.need(release, until(lambda: all(map(self.status, names)), 30), f"one of {names} does not start")

    def app(
        self, release: Program, who: str, *args: object, codes: tuple[int, ...] = (0,), given: str = ""
    ) -> Done:
        return self.run(release, "app", "--folder", who, *args, codes=codes, given=given)

    def lines(self, release: Program, who: str, *args: object, codes: tuple[int, ...] = (0,)) -> list[Json]:
        return [json.loads(line) for line in self.app(release, who, *args, codes=codes).stdout.splitlines()]

    def move_in(self, release: Program, region: str, homes: dict[str, str]) -> None:
        for who, home in homes.items():
            self.app(release, who, "--region", f"{region}/region.plan", "init", who, home)
            self.cards[who] = self.app(release, who, "card").stdout.strip()

    def hand_out_plan(self, release: Program, region: str, *people: str) -> None:
        for who in people:
            self.app(release, who, "--region", f"{region}/region.plan", "card")

    def open_apps(self, release: Program, *people: str) -> list[Child]:
        ports = {who: next(self.ports) for who in people}
        apps = [release.spawn(who, "app", "--folder", who, "--port", str(ports[who])) for who in people]

        def are_open() -> bool:
            return all(f":{ports[who]}" in (self.folder / f"{who}.log").read_text() for who in people)

        self.need(release, until(are_open, 60), f"the app of one of {people} does not open")
        return apps

    def send(
        self, release: Program, who: str, to: str, kind: str = "text", state: str = "saved", size: int = 3000
    ) -> None:
        text = f"{sum(map(len, self.sent.values()))} from {who} to {to}: the road is open, aquí 水 🌊"
        body, content = text.encode(), [text] + ["--emergency"] * (kind == "emergency")
        if kind == "file":
            body, content = self._dice.randbytes(size), ["--file", "photo.bin"]
            (self.folder / "photo.bin").write_bytes(body)
        self.sent[who, to].append(body)
        self.app(release, who, "send", "--to", self.cards[to], "--until", state, "--timeout-s", 60, *content)

    def conversation(self, release: Program, who: str, peer: str) -> list[Json]:
        return self.lines(release, who, "list", self.cards[peer], codes=(0, NO_SUCH_CONTACT))

    def shown(self, release: Program, who: str, peer: str) -> list[bytes | str]:
        """The bodies in a conversation, in order, with the state in the place of each gap."""

        def body(line: Json) -> bytes | str:
            if line["state"] != "received":
                return str(line["state"])
            if not line["file"]:
                return str(line["text"]).encode()
            saved = self.folder / "saved.bin"
            saved.unlink(missing_ok=True)
            self.app(release, who, "save", line["id"], saved)
            return saved.read_bytes()

        theirs = (line for line in self.conversation(release, who, peer) if line["state"] in THEIRS)
        return [body(line) for line in theirs for _ in range(line.get("count", 1))]

    def expect_shown(self, who: str, peer: str, bodies: list[bytes], why: str, seconds: float = 90) -> None:
        if not until(lambda: self.shown(self.new, who, peer) == bodies, seconds):
            numbers: dict[bytes | str, int] = {body: at for at, body in enumerate(bodies)}
            got = [numbers.get(it, str(it)[:20]) for it in self.shown(self.new, who, peer)]
            self.expect(False, f"{why}: {who} should show {len(bodies)} from {peer} in order, not {got}")

    def close(self) -> None:
        self.old.stop_all()
        self.new.stop_all()


def link_table(a: str, b: str, carrier: str = "fiber") -> str:
    return "[[link]]\n" + toml({"name": f"{a}-{b}", "a": a, "b": b, "carrier": carrier, "rate_bps": 10**8})


def stop(*children: Child, how: signal.Signals = signal.SIGTERM) -> None:
    for child in children:
        child.send_signal(how)
        child.wait(60)
