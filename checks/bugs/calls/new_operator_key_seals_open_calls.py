"""Ana's call is saved while Maria, the only dispatcher, is away, and Ana closes her app. Maria's laptop is lost with the operator's folder on it,
so the operator replaces their key, and lists Tom in her place. Right: Tom gets the call. (Control: the key is not replaced.)"""

import time

from apps import app, resident
from desks import appoint_desks, attach, queue
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
DESKS = {"maria": "hall"}
appoint_desks(DESKS)
resident("ana", "hall")
node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 60)
app("ana", "call", "--until", "saved", "The water is in the house")
CONTROL or harbor("region", "replace-key", "cove")
harbor("region", "desk", "cove.toml", "tom", resident("tom", "hall"))
harbor("region", "revoke", "--desk", "cove.toml", "maria")
sign()
app("tom", "--region", "cove/region.plan", "publish")
attach("tom", 0)
time.sleep(20)
resident("ben", "hall")
app("ben", "call", "The roof has gone", "--timeout-s", 60)
until(lambda: time.sleep(2) or len(queue("tom")) == 2, 80)
finish(len(queue("tom")) == 2, "Tom has both calls", f"he has {queue('tom')}")
