"""Times the app's commands on a small and a large folder, against one real node. Run it in a network namespace.

    python3 app.py HARBOR TEXTS CONTACTS FILES
"""

import json
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

HARBOR, TEXTS, CONTACTS, FILES = os.path.abspath(sys.argv[1]), *map(int, sys.argv[2:5])
REGION = "[[node]]\nname = 'hall'\nkind = 'gateway'\nstorage_mib = 2048\napps = '127.0.0.1:4557'\n"


def run(*words: str) -> str:
    done = subprocess.run([HARBOR, *words], input="correct horse\n", capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


def app(who: str, *words: str) -> str:
    return run("app", "--folder", who, *words)


def ask(who: str, *commands: dict[str, object]) -> None:
    """Through the interface that the page uses."""
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(f"{who}/app.sock")
        text = "".join(json.dumps(command) + "\n" for command in commands)
        threading.Thread(target=link.sendall, args=[text.encode()]).start()
        answers = (line for line in link.makefile() if not line.startswith('{"status"'))
        for _, answer in zip(commands, answers):
            assert answer.startswith('{"answer"'), answer


def timed(name: str, work: Callable[[], object]) -> None:
    began = time.monotonic()
    work()
    print(f"{1000 * (time.monotonic() - began):9.0f} ms  {name}", flush=True)


def start(*words: str) -> subprocess.Popen[bytes]:
    CHILDREN.append(subprocess.Popen([HARBOR, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    return CHILDREN[-1]


def measure() -> None:
    Path("harbor-scratch").touch()
    Path("region.toml").write_text(REGION)
    Path("file").write_bytes(os.urandom(8_000_000))
    run("region", "keys", "region.toml", "deploy")
    run("region", "sign", "region.toml", "deploy")
    names = ["ana", "ben", *(f"c{number}" for number in range(CONTACTS))]
    ana, ben, *cards = (app(who, "--region", "deploy/region.plan", "init", who, "hall").split()[-1] for who in names)
    start("node", "deploy/nodes/hall/node.toml")
    running = [start("app", "--folder", who) for who in ("ana", "ben")]
    time.sleep(3)
    app("ana", "add", ben, "--name", "ben")
    app("ben", "add", ana, "--name", "ana")

    def text(label: int, to: str) -> dict[str, object]:
        return {"do": "send", "contact": to, "label": label, "content": {"text": f"Report {label}: the road is open"}}

    adding = [{"do": "add_contact", "card": card, "name": f"Friend {n}", "replace": False} for n, card in enumerate(cards)]
    timed(f"add {CONTACTS} contacts", lambda: ask("ana", *adding))
    timed("a text to each", lambda: ask("ana", *(text(-1 - number, card) for number, card in enumerate(cards))))
    timed(f"send {TEXTS} texts", lambda: ask("ana", *(text(label, ben) for label in range(TEXTS))))
    deliver = ["send", "--to", "ben", "--until", "delivered", "--timeout-s", "900"]
    timed("until they are delivered", lambda: app("ana", *deliver, "last"))
    timed("one more, until delivered", lambda: app("ana", *deliver, "more"))
    timed(f"{FILES} files of 8 MB", lambda: [app("ana", *deliver, "--file", "file") for _ in range(FILES)])
    pages: list[dict[str, object]] = [
        {"do": "memos"},
        {"do": "conversations", "search": "", "skip": 0},
        {"do": "conversations", "search": "friend 7", "skip": 0},
        {"do": "messages", "contact": ben, "before": None},
        {"do": "search", "words": "report 7:", "skip": 0},
    ]
    for command in pages:
        timed(f"page: {command['do']}", lambda: ask("ana", command))
    timed("page: mark_read", lambda: ask("ben", {"do": "mark_read", "contact": ana, "revision": 1 << 60, "in_sight": None}))
    for state in ("running", "stopped"):
        for words in (["card"], ["list"], ["list", "ben"], ["send", "--to", "ben", "hi"], ["backup", f"{state}.backup"]):
            timed(f"{state}: {' '.join(words)}", lambda: app("ana", *words))
        running[0].terminate()
        running[0].wait()
    timed("restore", lambda: app("again", "restore", "stopped.backup"))
    timed("page: clear", lambda: ask("ben", {"do": "clear", "contact": ana, "revision": None}))


CHILDREN: list[subprocess.Popen[bytes]] = []
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    try:
        measure()
    finally:
        for child in CHILDREN:
            child.kill()
            child.wait()
