"""A node has moved once, by a published plan. A later plan has a typing mistake in its address. The address that worked must still be dialled."""

import shutil

from apps import app, resident
from nodes import node, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, harbor, stop, until

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
resident("ana", "town")
shutil.copytree(
    "cove/nodes", "sites/nodes"
)  # Each node has its own machine, and so its own copy of its files.
town, _ = node("town", "sites"), node("isle", "sites")


def is_up():
    return all(it["up"] for it in node_status(1)["node"]["links"])


assert until(lambda: node_status(0) and node_status(1) and is_up(), 15)


def publish(old, new):
    text = open("cove.toml").read().replace(f'address = "127.0.0.1:{old}"', f'address = "127.0.0.1:{new}"')
    open("cove.toml", "w").write(text)
    serial = int(harbor("region", "sign", "cove.toml", "cove").stdout.split()[2].rstrip("."))
    app("ana", "--region", "cove/region.plan", "publish")
    assert until(lambda: all(node_status(i)["plan_serial"] == serial for i in (0, 1)), 40)


def restart_town():
    global town
    stop(town)
    assert until(lambda: not is_up(), 15)
    town = node("town", "sites")
    return until(is_up, 60)


right = BASE if CONTROL else BASE + 10
publish(BASE, right)
shutil.copytree("cove/nodes/town", "sites/nodes/town", dirs_exist_ok=True)
assert restart_town()
publish(right, BASE + 11)  # The mistake.
ok = restart_town()
finish(
    ok,
    "the link returns within 60 s, at the address that last worked",
    f"up: {ok}, problems: {node_status(1)['problems']}",
)
