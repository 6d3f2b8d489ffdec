"""A dispatcher writes a wrong reply while no gateway is in reach, and runs `harbor app cancel` on it, which exits 0. The caller gets it all the same.
Right: it is not sent, or the command fails. (Control: it is a text to a contact.)"""

import json
import time

from apps import app, lines, page, resident, take_plan
from nodes import node, start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, kill, until

region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
take_plan("maria")
card = resident("ana", "hall")
hall = start_node("hall", 0, within_s=10)
page("maria", 0), page("ana", 1)
app("ana", "call", "The water is in the house")
kill(hall)
time.sleep(2)
reply = lines(
    "maria",
    "send",
    "--to",
    card if CONTROL else lines("maria", "calls")[0]["contact"],
    "--until",
    "waiting",
    "Go down to the cellar",
)[0]
done = app("maria", "cancel", reply["id"], must=False)
node("hall")


def texts():
    return [line["text"] for talk in lines("ana", "list") for line in lines("ana", "list", talk["key"])]


came = until(lambda: "Go down to the cellar" in texts(), 30)
finish(
    done.returncode or not came,
    "it is not sent",
    f"cancel exits {done.returncode} and prints the state {done.stdout and json.loads(done.stdout)['state']}; the caller has {texts()}",
)
