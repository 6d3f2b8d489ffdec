"""What befalls the data folder of one gateway, `quay`: a disk that is mounted late, or a backup that is copied over it."""

import atexit
import os
import shutil
import subprocess
import time

from rig import TMP, finish, gateway, lines, node, node_status, page, region, resident, send, until

ETC = TMP + "/cove/nodes/quay"
DATA = ETC + "/data"


def mount(*args: str) -> None:
    """Only in a script that has imported `isolated`."""
    subprocess.run(["mount", *args], check=True)
    atexit.register(subprocess.run, ["umount", "-l", args[-1]])


def move_data_from_key() -> str:
    os.mkdir(data := TMP + "/data")
    config = open(ETC + "/node.toml").read()
    open(ETC + "/node.toml", "w").write(config.replace('data = "data"', f'data = "{data}"'))
    return data


def mount_while_stopped(data: str) -> None:
    """A text that was saved in the bare folder must be shown. In the control the disk is mounted in time."""

    def start() -> subprocess.Popen[bytes]:
        return (node("quay"), until(lambda: node_status(0), 10))[0]

    def texts() -> list[str]:
        return [m["text"] for m in lines("ben", "list", ana)]

    ana, ben = resident("ana", "quay"), resident("ben", "quay")
    if os.environ.get("CONTROL"):
        mount("-t", "tmpfs", "card", data)
    quay = start()
    is_saved = send("ana", ben, "The road is open", "saved")
    stop([quay])
    if not os.environ.get("CONTROL"):
        mount("-t", "tmpfs", "card", data)
    start(), page("ben", 1)
    finish(
        not is_saved or until(texts, 45),
        "a text that was saved is shown",
        f"saved={is_saved}; Ben has {texts()}, and the node's problems are {node_status(0)['problems']}",
    )


def copy(source: str, target: str) -> None:
    shutil.copytree(source, target, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.sock"))


def save(who: str, to: str) -> None:
    """The gateway runs only until it has saved a text."""
    quay = node("quay")
    assert send(who, to, "The road is open", "saved")
    stop([quay])


def stop(running: list[subprocess.Popen[bytes]]) -> None:
    for each in running:
        each.terminate(), each.wait()


def restore_live_backup(is_killed: bool, folder: str = DATA) -> None:
    """A text that was saved after a backup of the running gateway must be shown. In the control it is stopped for that."""

    def unshown() -> list[str]:
        return [name for name, card in (("ana", ana), ("cai", cai)) if not lines("zoe", "list", card)]

    region(gateway("quay", 0))
    ana, cai, zoe = (resident(who, "quay") for who in ("ana", "cai", "zoe"))
    quay = node("quay")
    assert send("ana", zoe, "The road is open", "saved")
    time.sleep(3)
    if os.environ.get("CONTROL"):
        stop([quay])
    copy(folder, "backup")
    if os.environ.get("CONTROL"):
        quay = node("quay")
    assert send("cai", zoe, "The bridge is out", "saved")
    quay.kill() if is_killed else quay.terminate(), quay.wait()
    copy("backup", folder)
    node("quay"), page("zoe", 1)
    finish(
        until(lambda: not unshown(), 45),
        "every text is shown",
        f"Zoe lacks those of {unshown()}, and the node's problems are {node_status(0)['problems']}",
    )
