"""Nodes under their launchers, and releases for them. A release's program is a script that runs the program under test."""

import json
import os
import re
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from regions import region, sign
from rig import BASE, HARBOR, harbor, spawn

OWN_MARK = re.search(rb"harbor-program ([\d.]+) wire ([\d.]+);", Path(HARBOR).read_bytes())
VERSION, OWN_WIRE = OWN_MARK[1].decode(), OWN_MARK[2].decode()


def keyed_region(*parts: str) -> None:
    region(*parts)
    harbor("release", "key", "cove.toml", "release.key")
    sign()


def launch(name: str, of: str = "cove"):
    return spawn(name, "launch", f"{of}/nodes/{name}/node.toml")


def release(
    number: int,
    wire: str = OWN_WIRE,
    first: str = "",
    version: str = VERSION,
    key: str = "release.key",
    runs: str = HARBOR,
    trial_s: int = 2,
) -> str:
    """`first` is run before the node starts, with the path of its configuration in $2."""
    script = f'#!/bin/sh\n# harbor-program {version} wire {wire};\n{first}\nexec "{runs}" "$@"\n'
    Path("program").write_text(script)
    harbor("release", "sign", key, "program", "--number", number, "--trial-s", trial_s)
    return f"{number}.release"


def report(i: int) -> dict:
    """Empty while the node doesn't answer."""
    try:
        url = f"http://127.0.0.1:{BASE + 3 * i + 2}/status"
        return json.load(build_opener(ProxyHandler({})).open(url, timeout=20))
    except (OSError, ValueError):
        return {}


def stage(i: int) -> tuple[int, str]:
    update = report(i).get("update", {})
    return update.get("number", 0), update.get("stage", "off")


def watch(i: int) -> str:
    return harbor("watch", "cove", f"127.0.0.1:{BASE + 3 * i + 1}", "--once", must=False).stdout


def estranged() -> str:
    """A copy of the program that derives other keys for its links and its radio frames, so that neither understands the other.
    NEXT_HARBOR may name one that was built with other wire versions."""
    if built := os.environ.get("NEXT_HARBOR"):
        return built
    program = Path(HARBOR).read_bytes()
    for purpose in [b"harbor stream 1", b"harbor radio link", b"harbor radio gossip"]:
        assert purpose in program
        program = program.replace(purpose, purpose.upper())
    Path("next").write_bytes(program), Path("next").chmod(0o755)
    return os.path.abspath("next")
