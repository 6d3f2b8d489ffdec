"""Eight real nodes, and what can go wrong with them.

    shed ~ hall ~ school = ridge = quay ~ clinic ~ farm        ~ Wi-Fi   = fiber

A radio channel joins hall, school, quay, clinic and isle, which has nothing else.
"""

import json
import os
import shutil
import signal
import subprocess
import urllib.request
from typing import Literal

from .program import Program
from .record import Json, Record
from .wire import LOOPBACK, Wire

KINDS = {
    "hall": "gateway",
    "school": "gateway",
    "ridge": "relay",
    "quay": "gateway",
    "clinic": "gateway",
    "farm": "gateway",
    "isle": "radio",
    "shed": "gateway",
}
LINKS = {
    ("shed", "hall"): "wifi",
    ("hall", "school"): "wifi",
    ("school", "ridge"): "fiber",
    ("ridge", "quay"): "fiber",
    ("quay", "clinic"): "wifi",
    ("clinic", "farm"): "wifi",
}
ON_AIR = ("hall", "school", "quay", "clinic", "isle")
# A wiped node sends little for one window of duty, so the window is short.
CHANNEL: Json = {"name": "bay", "duty": 0.9, "duty_window_s": 20, "loss": 0.02, "members": ON_AIR}
FAST_RADIO: Json = {"modem": "ideal", "rate_bps": 30_000, "frame_bytes": 400, "overhead_ms": 10}
LORA: Json = {
    "modem": "sx1262",
    "band": "other",
    "frequency_hz": 915_000_000,
    "bandwidth_hz": 250_000,
    "spreading_factor": 7,
    "coding_rate": 5,
    "power_dbm": 14,
}
REGION, DEPLOY, PLAN = "region.toml", "deploy", "deploy/region.plan"

Disk = Literal["kept", "old", "empty"]


def toml(fields: Json) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())


def address(port: int) -> str:
    return f"{LOOPBACK}:{port}"


class Node:
    def __init__(self, program: Program, record: Record, name: str) -> None:
        self.name = name
        self.folder = program.folder / "nodes" / name
        self.links_port, self.apps_port = next(program.ports), next(program.ports)
        self.status_port, self.modem_port = next(program.ports), next(program.ports)
        self._program, self._record = program, record
        self._process: subprocess.Popen[bytes] | None = None

    def install(self, dials: dict[str, str]) -> None:
        """The node keeps this first plan as its file, so it can get later ones only from the network."""
        shutil.copytree(self._program.folder / DEPLOY / "nodes" / self.name, self.folder)
        ports = {"links": self.links_port, "apps": self.apps_port, "status": self.status_port}
        text = toml({"region": "region.plan", "key": "node.key", "data": "data"})
        text += "[listen]\n" + toml({name: address(port) for name, port in ports.items()})
        text += "[dial]\n" + toml(dials)
        if self.name in ON_AIR:
            text += "[modem.bay.port]\n" + toml({"tcp": address(self.modem_port)})
        (self.folder / "node.toml").write_text(text, encoding="utf-8")

    def start(self, disk: Disk = "kept") -> None:
        if disk != "kept":
            self._record.fault(f"{self.name} returns with an {disk} disk")
            shutil.rmtree(self.folder / "data")
        if disk == "empty":
            shutil.rmtree(self.folder / "node.second", ignore_errors=True)
        if disk == "old":
            shutil.copytree(self.folder / "old", self.folder / "data")
        self._process = self._program.spawn(f"nodes/{self.name}", "node", str(self.folder / "node.toml"))

    def kill(self) -> None:
        assert self._process
        self._record.fault(f"{self.name} is killed")
        self.check_alive()
        self._process.kill()
        self._process.wait()

    def check_alive(self) -> None:
        if self._process and self._process.poll() is not None:
            self._record.observe("running", f"{self.name} does not stop by itself", False)

    def pause(self) -> None:
        assert self._process
        self._record.fault(f"{self.name} is paused")
        self._process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self) -> None:
        assert self._process
        self._process.send_signal(signal.SIGCONT)

    def copy_disk(self) -> None:
        self.pause()
        shutil.rmtree(self.folder / "old", ignore_errors=True)
        shutil.copytree(self.folder / "data", self.folder / "old", ignore=shutil.ignore_patterns("*.sock"))
        self.resume()

    def metrics(self) -> dict[str, float]:
        """Empty if the node does not answer."""
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(f"http://{address(self.status_port)}/metrics", timeout=10) as answer:
                lines = answer.read().decode().splitlines()
        except OSError:
            return {}
        pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("harbor_"))
        return {name.removeprefix("harbor_"): float(value) for name, value in pairs}


class Network:
    def __init__(self, program: Program, record: Record, radio: Json) -> None:
        self._program, self._record = program, record
        self.nodes = {name: Node(program, record, name) for name in KINDS}
        self.wires = {ends: Wire(next(program.ports), self.nodes[ends[1]].links_port) for ends in LINKS}
        (program.folder / REGION).write_text(self._describe(radio), encoding="utf-8")
        program.run("region", "keys", REGION, DEPLOY)
        self.sign()

    def _describe(self, radio: Json) -> str:
        """It names no `apps` address, so a resident reaches only the node that their own wire leads to."""
        text = toml({"name": "cove"})
        for place, node in enumerate(self.nodes.values()):
            where = {"x_km": place, "address": address(node.links_port), "status": address(node.status_port)}
            text += "[[node]]\n" + toml(
                {"name": node.name, "kind": KINDS[node.name], "storage_mib": 64, **where}
            )
            if node.name in ON_AIR:
                text += "[[node.modem]]\n" + toml({"channel": "bay", "tcp": address(node.modem_port)})
        for (a, b), carrier in LINKS.items():
            link = {"name": f"{a}-{b}", "a": a, "b": b, "carrier": carrier, "rate_bps": 20_000_000}
            text += "[[link]]\n" + toml(link)
        return text + "[[channel]]\n" + toml(CHANNEL | radio)

    def sign(self) -> None:
        self._program.run("region", "sign", REGION, DEPLOY)

    def start(self) -> None:
        self._program.spawn("air", "region", "air", REGION)
        for name, node in self.nodes.items():
            node.install({f"{a}-{b}": address(wire.port) for (a, b), wire in self.wires.items() if a == name})
            node.start()

    def cut(self, name: str) -> None:
        self._record.fault(f"the links of {name} are cut")
        for wire in self._wires_of(name):
            wire.cut()

    def mend(self, name: str) -> None:
        for wire in self._wires_of(name):
            wire.mend()

    def _wires_of(self, name: str) -> list[Wire]:
        return [wire for ends, wire in self.wires.items() if name in ends]
