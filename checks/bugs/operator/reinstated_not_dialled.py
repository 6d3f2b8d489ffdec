"""A gateway is installed while its neighbour is revoked. The neighbour is then reinstated as plans.md says. Their link must come up."""

import shutil

from apps import app, resident
from nodes import node, node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, until

region(gateway("town", 0), gateway("isle", 1), link("town", "isle"))
ana = resident("ana", "town")


def sign():
    return int(
        harbor("region", "sign", "cove.toml", "cove", "--allow-unreachable").stdout.split()[2].rstrip(".")
    )


def install(name):
    shutil.copytree(f"cove/nodes/{name}", f"sites/nodes/{name}", dirs_exist_ok=True)


install("town")
harbor("region", "revoke", "cove.toml", "isle")
sign()
if not CONTROL:
    install("town")  # As a new kit, or an upgrade, does.
start_node("town", 0, within_s=10, of="sites")
app("ana", "--region", "cove/region.plan", "publish")

text = open("cove.toml").read().replace("revoked = true\n", "")
open("cove.toml", "w").write(text)
harbor("region", "keys", "cove.toml", "cove")
serial = sign()
app("ana", "--region", "cove/region.plan", "publish")
install("isle"), node("isle", "sites")
assert until(lambda: all((node_status(i) or {}).get("plan_serial") == serial for i in (0, 1)), 40)
is_up = until(lambda: all(it["up"] for it in node_status(0)["node"]["links"]), 60)
finish(
    is_up, "the link is up within 60 s of the plan", f"up: {is_up}, problems: {node_status(0)['problems']}"
)
