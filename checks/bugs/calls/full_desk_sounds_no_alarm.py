"""The only dispatcher's laptop fills up with a download, which gets some of what her app borrows from its reserve as calls come. The download ends, and Ana
calls. Right: the desk has her call, or sounds the alarm. And `calls` then prints it, or soon fails. Needs unshare. (CONTROL: nothing is downloaded.)"""

import os
import subprocess
import sys

import isolated  # noqa: F401
from apps import app, lines, resident
from browser import Browser
from full_device import mount_device
from nodes import node
from regions import gateway, region, sign
from rig import BASE, CHILDREN, CONTROL, finish, harbor, kill, spawn, stop, until

WRITER = """import os, time
file = os.open("device/download", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
while True:
    try:
        os.write(file, bytes(1 << 16))
    except OSError:
        time.sleep(0.001)
"""
MARIA = "device/maria"


def fill() -> None:
    subprocess.run("cat /dev/zero >> device/videos", shell=True, stderr=subprocess.DEVNULL)


def reserve() -> int:
    return os.path.getsize(MARIA + "/app.reserve")


def is_shown(who: str, words: str, seconds: int) -> bool:
    resident(who, "hall")
    return app(who, "call", words, "--timeout-s", seconds, must=False).returncode == 0


region(gateway("hall", 0))
mount_device("64m")
harbor("region", "desk", "cove.toml", "Maria", resident(MARIA, "hall"))
sign()
node("hall")
maria = spawn("maria", "app", "--folder", MARIA, "--port", BASE + 15)
assert until(lambda: "http" in open("maria.log").read(), 10)
assert until(lambda: lines(MARIA, "status")[0]["me"]["is_desk"], 20)
browser = Browser("maria")
assert until(lambda: "maria" in (browser.js("document.title") or ""), 30)
fill()
if not CONTROL:
    CHILDREN.append(writer := subprocess.Popen([sys.executable, "-c", WRITER]))
    for number in range(200):
        if not is_shown(f"caller{number}", "The road is under water", 3):
            break
        for call in lines(MARIA, "calls"):
            app(MARIA, "mark", "closed", call["id"], must=False)
    kill(writer)
    fill()
has_call = is_shown("ana", "The roof is off", 45)
title, words = browser.js("document.title"), browser.words()
stop(maria)
calls = spawn("calls", "app", "--folder", MARIA, "calls")
until(lambda: calls.poll() is not None, 60)
has_told = "roof" in open("calls.log").read() or calls.poll() not in (0, None)
finish(
    (has_call or "No calls can reach" in title) and has_told,
    "the desk has the call, or its page and `calls` say that none can reach it",
    f"shown={has_call}, with {reserve()} B of the reserve left; the title is {title!r}; after up to 60 s the exit code of `calls` is {calls.poll()}; the page says {words[:170]!r}",
)
