"""An evacuation alert is in force. A thief with the operator's folder takes its alerter off the list, and the operator undoes that with replace-key --overrule from a
backup. The alerter's app, which stayed attached, shows the alert as current. A resident who then opens their app must get it. In the control the thief's plan keeps
the alerter."""

import os
import shutil
import time

from apps import app, lines, page, resident
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, until

KEPT = "sites/nodes/town/data/spare/region.plan"


def publish(who):
    app(who, "--region", "cove/region.plan", "publish")
    assert until(lambda: open(KEPT, "rb").read() == open("cove/region.plan", "rb").read(), 60)


def alerts(who):
    return [it["state"] for it in lines(who, "alert", "list")]


region(gateway("town", 0))
harbor("region", "alerter", "cove.toml", "Maria", resident("maria", "town")), sign()
harbor("region", "spare-key", "cove", "spare.key")
shutil.copytree("cove/nodes", "sites/nodes"), shutil.copytree("cove", "backup")
resident("operator", "town"), resident("ana", "town"), resident("thief", "town")
start_node("town", 0, within_s=30, of="sites")
page("maria", 0), app("maria", "alert", "send", "Leave the lower town now")
if not CONTROL:
    harbor("region", "revoke", "cove.toml", "Maria", "--alerter")
sign(), publish("thief")

shutil.rmtree("cove"), os.rename("backup", "cove")
harbor("region", "replace-key", "cove", "--spare", "spare.key", "--overrule"), publish("operator")
assert until(lambda: alerts("maria") == ["current"], 30)
page("ana", 1)
finish(
    until(lambda: time.sleep(1) or alerts("ana") == ["current"], 60),
    "the resident has the alert",
    f"she has {alerts('ana')}, and its alerter {alerts('maria')}",
)
