"""Under 0.4.0, Maria takes Ana's and Ben's calls. She answers Ana four times while her colleague Olga is off, and the last reply waits on her
laptop. All are upgraded. Ben adds words while Maria's laptop is closed. Right: Ivan at the next desk sees that she had taken Ben's call, and
can take it himself. Olga has each reply once and in order, before and after Maria's app runs, and so has Ivan once Ana's call is put back.

With WRITE_SAMPLE set, the program that is given writes the sample. Its identities exist only here, and it never changes.
"""

import os
import tarfile
import time
from pathlib import Path

from apps import app, lines, resident, send
from desks import attach, queue_with_holders, start_desks
from nodes import node
from rig import finish, stop, until

SAMPLE = Path(__file__).with_suffix(".tar.xz")
ANAS, BENS = "The water is rising", "The roof is off"
REPLIES = ["Stay where you are", "The boat can't come", "Stay where you are", "Walk to the church"]


def call_at(who: str, words: str) -> dict:
    return next((call for call in lines(who, "calls") if call["text"] == words), {})


def replies(who: str) -> list[str]:
    call = call_at(who, ANAS)
    return [line["text"] for line in lines(who, "list", call["contact"])[1:]] if call else []


def expect(who: str, wanted: list[str]) -> None:
    if not until(lambda: replies(who) == wanted, 120):
        finish(False, f"{who} has {wanted}", replies(who))


if os.environ.get("WRITE_SAMPLE"):
    nodes = start_desks(("maria", "hall"), ("olga", "hall"), ("ivan", "hill"))
    resident("ben", "hall")
    pages = [attach("maria", 0), attach("ana", 1), attach("ben", 2)]
    for caller, words in ("ana", ANAS), ("ben", BENS):
        app(caller, "call", words)
        app("maria", "mark", "taken", call_at("maria", words)["id"])
    contact = call_at("maria", ANAS)["contact"]
    for reply in REPLIES[:3]:
        assert send("maria", contact, reply)
    time.sleep(3)
    stop(*nodes)
    assert send("maria", contact, REPLIES[3], "waiting")
    stop(*pages)
    with tarfile.open(SAMPLE, "w:xz") as sample:
        for path in [
            *Path("cove/nodes").glob("*/*"),
            *Path("cove/nodes").glob("*/data/**/*.log"),
            *(Path(who, "app.db") for who in ("maria", "olga", "ivan", "ben")),
        ]:
            if path.is_file() and path.suffix != ".service":
                sample.add(path)
    finish(True, "a sample", SAMPLE)

os.umask(0o077)
with tarfile.open(SAMPLE) as sample:
    sample.extractall()
node("hall"), node("hill")
attach("ivan", 0), attach("ben", 1)
app("ben", "call", "We are three", "--until", "saved")
if not until(lambda: (BENS, "taken", ["maria"]) in queue_with_holders("ivan"), 180):
    finish(False, "Ivan sees that Maria has taken Ben's call", queue_with_holders("ivan"))
assert call_at("ivan", BENS)["call"]["is_unconfirmed"]
app("ivan", "mark", "taken", call_at("ivan", BENS)["id"])
olga = attach("olga", 2)
expect("olga", REPLIES[:3])
attach("maria", 3)
expect("olga", REPLIES)
time.sleep(10)
expect("olga", REPLIES), expect("maria", REPLIES)
stop(olga)
app("maria", "mark", "new", call_at("maria", ANAS)["id"])
finish(until(lambda: replies("ivan") == REPLIES, 180), "Ivan has Maria's replies", replies("ivan"))
