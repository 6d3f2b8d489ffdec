"""The operator's screens: the watch, the map of a run, and a terminal."""

import atexit
import json
import os
import pty
import re
import subprocess
import threading
from pathlib import Path

from rig import BASE, CHILDREN, HARBOR, Browser, gateway, spawn, stop, until


def open_page(log: str) -> Browser:
    link = until(lambda: re.search(r"http://127\S+", Path(log + ".log").read_text()), 20)
    return Browser(log + "-browser", link[0])


def open_watch() -> Browser:
    """It asks the first gateway."""
    spawn("watch", "watch", "cove", f"127.0.0.1:{BASE + 1}", "--port", BASE + 19)
    return open_page("watch")


def write_storm(names: list[str], links: str, timeline: list[dict[str, object]]) -> None:
    """Ana lives at the first gateway, and Ben at the second."""
    nodes = [gateway(name, i, address=None, apps=None, status=None, y_km=0) for i, name in enumerate(names)]
    Path("storm").mkdir()
    for name, text in {
        "region.toml": 'name = "cove"\n' + "".join(nodes) + links,
        "residents.csv": f"name,home\nana,{names[0]}\nben,{names[1]}\n",
        "contacts.csv": "a,b\nana,ben\n",
        "timeline.jsonl": "".join(json.dumps(it) + "\n" for it in timeline),
    }.items():
        Path("storm", name).write_text(text)


def start_run(names: list[str], links: str, timeline: list[dict[str, object]]) -> subprocess.Popen[bytes]:
    write_storm(names, links, timeline)
    run: subprocess.Popen[bytes] = spawn("run", "run", "storm", "--out", "out", f"--map={BASE + 18}")
    atexit.register(stop, run)
    return run


def text_to_ben(at_s: float, number: int) -> dict[str, object]:
    return {
        "t": at_s,
        "do": "send",
        "id": number,
        "from": "ana",
        "to": "ben",
        "class": "normal",
        "text": "Safe?",
    }


def tile(browser: Browser, label: str) -> int:
    term = f"[...document.querySelectorAll('dt')].find(it => it.innerText === {label!r})"
    return int(browser.js(f"{term}.nextSibling.innerText").replace(",", ""))


def in_terminal(*args: str) -> int:
    """Runs a command in a terminal, and returns its keyboard."""
    keyboard, terminal = pty.openpty()
    env = {**os.environ, "TERM": "xterm"}
    CHILDREN.append(
        subprocess.Popen([HARBOR, *args], stdin=terminal, stdout=terminal, stderr=terminal, env=env)
    )

    def read() -> None:
        with Path("terminal.log").open("ab", buffering=0) as log:
            while shown := os.read(keyboard, 4096):
                log.write(shown)

    Path("terminal.log").touch()
    threading.Thread(target=read, daemon=True).start()
    return keyboard
