"""The operator replaces their key, and later lists a new dispatcher, who is alone on shift. A resident whose app has been closed since before that calls for help.
The call is sealed before the app fetches the plan, and the desk can never open it. Right: the desk shows it. (Control: the key is not replaced.)"""

import time

from apps import app, lines, page, resident
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
resident("ana", "quay")
if not CONTROL:
    time.sleep(1.1)
    harbor("region", "replace-key", "cove")
harbor("region", "desk", "cove.toml", "Tom", resident("tom", "hall")), sign()
node("hall"), node("quay")
assert until(lambda: node_status(0) and node_status(1), 10)
page("tom", 0)
assert until(lambda: lines("tom", "status")[0]["me"]["is_desk"], 20)

app("ana", "call", "--until", "saved", "The water is in the house")
page("ana", 1)
until(lambda: lines("tom", "calls"), 150)
plans = [lines(who, "status")[0]["plan"] for who in ("ana", "tom")]
stage = [line["call"]["stage"] for talk in lines("ana", "list") for line in lines("ana", "list", talk["key"])]
calls = [line["text"] for line in lines("tom", "calls")]
finish(
    calls == ["The water is in the house"],
    "the dispatcher on shift has the call",
    f"they have {calls}; the caller sees {stage}; both apps now have the newest plan: {plans[0] == plans[1]}",
)
