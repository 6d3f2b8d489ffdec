"""An app's folder and the operator's are on a card that loses power just after each command has ended, and just after a running app has confirmed a text. That is
played by copying the card's blocks, which leaves out all that is only in the page cache. The copy must have all that the card showed. This guards the real syncs
of apps and commands, and has no trigger to leave out: in the control the whole card is synced first. Needs root, unshare, ip, mkfs.ext4 and a loop device."""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
import atexit
import contextlib
import signal
from collections.abc import Iterator
from pathlib import Path

from apps import app, lines, resident, send
from nodes import node, node_status
from regions import gateway, link
from rig import BASE, CONTROL, TMP, finish, harbor, kill, spawn, until


def run(*words: str) -> None:
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def power_loss() -> Iterator[None]:
    if CONTROL:
        run("sync", "-f", "card")
    run("cp", "--sparse=always", "card.img", "after.img"), run("mount", "-o", "loop", "after.img", "after")
    try:
        yield
    finally:
        run("umount", "after"), os.remove("after.img")


def files(card: str) -> dict[str, bytes]:
    """An app's folder is judged by what the app reads in it."""
    found = (path for folder in ("cove", "stick") for path in Path(card, folder).rglob("*") if path.is_file())
    return {str(path.relative_to(card)): path.read_bytes() for path in found}


def command(name: str, *args: str, **options: str) -> None:
    before = files("card")
    harbor(*args, **options)
    with power_loss():
        shown, kept = files("card"), files("after")
    assert shown != before, f"{name} wrote nothing"
    lost.extend(f"{name}: {path}" for path in shown if shown[path] != kept.get(path))


def texts(folder: str, contact: str) -> list[str]:
    return [message["text"] for message in lines(folder, "list", contact)]


run("ip", "link", "set", "lo", "up")
os.mkdir("card"), os.mkdir("after")
open("card.img", "wb").truncate(40 << 20)
run("mkfs.ext4", "-q", "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0", "card.img")
# With auto_da_alloc, a rename would stand in for a sync.
run("mount", "-o", "loop,commit=600,noauto_da_alloc", "card.img", "card")
atexit.register(subprocess.run, ["umount", "-l", TMP + "/card"])
os.mkdir("card/stick"), run("sync", "-f", "card")
lost: list[str] = []

Path("cove.toml").write_text(
    'name = "cove"\n' + gateway("quay", 0) + gateway("hill", 1) + link("quay", "hill")
)
command("keys", "region", "keys", "cove.toml", "card/cove")
command("sign", "region", "sign", "cove.toml", "card/cove")
run("cp", "-r", "card/cove", "cove")
command("spare-key", "region", "spare-key", "card/cove", "card/stick/spare.key")
command("replace-key", "region", "replace-key", "card/cove", "--spare", "card/stick/spare.key")

ana, ben, cai = resident("card/ana", "quay"), resident("ben", "quay"), resident("cai", "hill")
with power_loss():
    lost.extend(["init"] * (app("after/ana", "card", must=False).stdout.strip() != ana))
command("backup", "app", "--folder", "card/ana", "backup", "card/stick/ana.backup", input="correct horse\n")
assert app("card/ana", "send", "--to", ben, "--timeout-s", 1, "Waiting", must=False).returncode == 6
with power_loss():
    lost.extend(["a text that waits"] * ("Waiting" not in texts("after/ana", ben)))

quay = node("quay")
assert until(lambda: node_status(0), 60) and send("ben", cai, "By hand", "saved", 60)
command("export", "export", "cove/nodes/quay/node.toml", "card/stick", "--to", "hill", "--all")
phone = spawn("ana", "app", "--folder", "card/ana", "--port", BASE + 15)
assert send("ben", ana, "We are at the school", "delivered", 60)
phone.send_signal(signal.SIGSTOP), kill(quay)
with power_loss():
    lost.extend(["a text that was delivered"] * ("We are at the school" not in texts("after/ana", ben)))
finish(not lost, "nothing that was confirmed is lost", lost)
