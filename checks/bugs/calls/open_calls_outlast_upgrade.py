"""Under 0.4.0, Maria closes Cai's call, and takes and answers Ana's. Nobody takes Ben's. Both of those have two messages. Her colleague Dev is off
throughout. All are upgraded, and the gateways start with empty disks. Right: Maria's and Dev's queues have both open calls whole, Ben's goes whole to
Tom at the next desk, and Ana's does too once Maria puts it back.

With WRITE_SAMPLE set, the program that is given writes the sample. Its identities exist only here, and it never changes.
"""

import os
import tarfile
from pathlib import Path

from apps import app, lines, resident, send
from desks import attach, queue_with_holders, start_desks
from nodes import node
from rig import finish, stop, until

SAMPLE = Path(__file__).with_suffix(".tar.xz")
WORDS = {"cai": ["A tree is down"], "ana": ["He fell", "At 12 Elm St"], "ben": ["Smoke", "From the mill"]}


def ids(caller: str) -> list[int]:
    return [call["id"] for call in lines("maria", "calls") if call["text"] in WORDS[caller]]


def rows(who: str) -> list[list[str]]:
    calls = lines(who, "calls")
    contacts = {call["contact"] for call in calls}
    return sorted([call["text"] for call in calls if call["contact"] == it] for it in contacts)


if os.environ.get("WRITE_SAMPLE"):
    nodes = start_desks(("maria", "hall"), ("dev", "hall"), ("tom", "hill"))
    resident("ben", "hall"), resident("cai", "hall")
    maria = attach("maria", 0)
    for caller, words in WORDS.items():
        for text in words:
            app(caller, "call", text)
    app("maria", "mark", "closed", *ids("cai")), app("maria", "mark", "taken", *ids("ana"))
    assert send("maria", lines("maria", "calls")[0]["contact"], "We are coming", "saved")
    for child in [maria, *nodes]:
        stop(child)
    with tarfile.open(SAMPLE, "w:xz") as sample:
        for path in [
            *Path("cove/nodes").glob("*/*"),
            *(Path(who, "app.db") for who in ("maria", "dev", "tom")),
        ]:
            if path.is_file() and path.suffix != ".service":
                sample.add(path)
    finish(True, "a sample", SAMPLE)

os.umask(0o077)
with tarfile.open(SAMPLE) as sample:
    sample.extractall()
node("hall"), node("hill")
maria, dev, _ = attach("maria", 0), attach("dev", 1), attach("tom", 2)
expected = [(text, "taken", ["maria"]) for text in WORDS["ana"]] + [
    (text, "shown", []) for text in WORDS["ben"]
]
both = [WORDS["ana"], WORDS["ben"]]
for who in ("maria", "dev"):
    if not until(
        lambda who=who: all(it in queue_with_holders(who) for it in expected) and rows(who) == both, 30
    ):
        finish(False, f"{who} has both calls", queue_with_holders(who))
stop(dev)
if not until(lambda: rows("tom") == [WORDS["ben"]], 120):
    finish(False, "Tom has Ben's call", rows("tom"))
app("maria", "mark", "new", *ids("ana"))
finish(until(lambda: rows("tom") == both, 60), "Tom has both calls whole", rows("tom"))
