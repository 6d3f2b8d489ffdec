"""The operator's laptop is lost. They restore a backup that is older than a node and a dispatcher, run replace-key with the spare, and publish.
Either a command must say that the folder is behind, or the network must keep that node and that desk. In the control the backup is up to date."""

import os
import shutil

from apps import lines, page, publish, resident
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until
from sites import runs_newest

region(gateway("town", 0))
harbor("region", "spare-key", "cove", "spare.key")
shutil.copytree("cove", "backup")
resident("operator", "town")
open("cove.toml", "a").write(gateway("isle", 1) + link("isle", "town"))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "town"))
harbor("region", "keys", "cove.toml", "cove"), sign()
shutil.copytree("cove/nodes", "sites/nodes")
node("town", "sites"), node("isle", "sites")


def is_up():
    return any(it["up"] for it in node_status(0)["node"]["links"])


assert until(lambda: node_status(0) and node_status(1) and is_up(), 30)
page("maria", 0)


def is_desk():
    return lines("maria", "status")[0]["me"]["is_desk"]


assert until(is_desk, 30)

if not CONTROL:
    shutil.rmtree("cove"), os.rename("backup", "cove")
replaced = harbor("region", "replace-key", "cove", "--spare", "spare.key", must=False)
published = publish("operator") if replaced.returncode == 0 else replaced
if published.returncode != 0:
    finish(not CONTROL, "a folder that is behind is refused", published.stderr)
assert until(lambda: runs_newest("town"), 60)
is_whole = until(lambda: is_up() and is_desk(), 20)
watched = harbor("watch", "cove", "--once", must=False)
finish(
    is_whole,
    "publish fails, or the node and the desk stay",
    f"publish said {published.stdout!r}; isle's link is up: {is_up()}; Maria is a dispatcher: {is_desk()}; watch --once exits with {watched.returncode}",
)
