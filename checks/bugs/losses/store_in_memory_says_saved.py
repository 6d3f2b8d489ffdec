"""A gateway's data folder is in memory: first on a tmpfs, and then on an overlay whose changes are in RAM, as in a Raspberry Pi's read-only mode.
Ana sends a text to Ben, who is away, and leaves. The gateway is rebooted.
Right: the node does not say "saved", and says why in its status or as it refuses to start. What it does save is shown. Once the folder is on a disk, it saves.
(Control: the folder is an ordinary one, which outlasts the reboot.) Needs unshare, mount and ip. Where no overlay may be mounted, that half is left out."""

import atexit
import os
import subprocess

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node_status
from regions import gateway, region
from rig import CHILDREN, CONTROL, TMP, finish, kill, spawn, until

os.remove("harbor-scratch")
MOUNTS = []


def mount(kind, place, *options):
    os.makedirs(place, exist_ok=True)
    if is_done := subprocess.run(["mount", "-t", kind, *options, kind, place]).returncode == 0:
        MOUNTS.append(os.path.abspath(place))
    return is_done


@atexit.register
def unmount():
    while MOUNTS:
        subprocess.run(["umount", "-l", MOUNTS.pop()])


def boot(kind):
    folder = "cove/nodes/hall"
    if kind == "ordinary":
        # It stands for a disk even if TMPDIR is in memory.
        open("harbor-scratch", "w").close()
    if kind == "tmpfs":
        assert mount("tmpfs", folder + "/data", "-o", "mode=700")
    if kind == "overlay":
        assert mount("tmpfs", "ram")
        os.mkdir("ram/upper"), os.mkdir("ram/work")
        here = os.getcwd()
        if not mount(
            "overlay",
            "root",
            "-o",
            f"lowerdir={here}/{folder},upperdir={here}/ram/upper,workdir={here}/ram/work",
        ):
            return None
        folder = "root"
    hall = spawn("hall", "node", folder + "/node.toml")
    assert until(lambda: hall.poll() is not None or node_status(0), 20)
    return hall


def play(kind):
    """Whether it did right, and what it did."""
    os.mkdir(f"{TMP}/{kind}"), os.chdir(f"{TMP}/{kind}")
    region(gateway("hall", 0))
    ana, ben = resident("ana", "hall"), resident("ben", "hall")
    if not (hall := boot(kind)):
        return True, "not tried"
    is_saved = send("ana", ben, "The road is open", "saved", 15)
    why = (
        [it["cause"] for it in node_status(0)["problems"]]
        if hall.poll() is None
        else open("hall.log").read().strip()[-200:]
    )
    kill(hall), unmount()
    if not is_saved:
        hall = boot("ordinary")
        is_mended = send("ana", ben, "The gateway has a disk", "saved", 30)
        kill(hall)
        return bool(why) and is_mended, f"not saved, with problems {why}, and on a disk saved={is_mended}"
    boot(kind), page("ben", 0)
    is_shown = until(
        lambda: "The road is open" in [line.get("text") for line in lines("ben", "list", ana)], 20
    )
    for child in CHILDREN:
        kill(child)
    unmount()
    return is_shown, f"saved, with problems {why}, and after the reboot shown={is_shown}"


results = {kind: play(kind) for kind in (["ordinary"] if CONTROL else ["tmpfs", "overlay"])}
finish(
    all(ok for ok, _ in results.values()),
    "a text is not saved, and the node says why, or else it is shown after a reboot",
    "; ".join(f"{kind}: {what}" for kind, (_, what) in results.items()),
)
