"""Regions with islands, and the operator's commands."""

import os

from apps import app, lines
from nodes import node, node_status
from regions import gateway
from rig import BASE, harbor, until


def islands(*parts, top=""):
    """Signs a region that may have nodes which only a stick reaches."""
    open("cove.toml", "w").write('name = "cove"\n' + top + "".join(parts))
    harbor("region", "keys", "cove.toml", "cove")
    harbor("region", "sign", "cove.toml", "cove", "--allow-unreachable")


def start(names, *some):
    """Starts some of the region's nodes, or all, and waits until they answer."""
    children = {name: node(name) for name in some or names}
    for name in children:
        assert until(lambda: node_status(names.index(name)), 60), f"{name} did not start"
    return children


def problems(i):
    return [f"{it['part']} {it['name']}: {it['cause']}" for it in node_status(i)["problems"]]


def carry(source, to, *more):
    """Takes a new stick from one node to another. Returns what both commands said."""
    os.mkdir(stick := f"stick{len(os.listdir())}")
    out = harbor("export", f"cove/nodes/{source}/node.toml", stick, "--to", to, *more)
    return out.stdout + harbor("import", f"cove/nodes/{to}/node.toml", stick).stdout


def talk(who, peer):
    return [(line["text"], line["state"]) for line in lines(who, "list", peer)]


def site(name, i, **keys):
    """A gateway whose app port is not in the plan, so that an app finds only the one whose poster it has read."""
    return gateway(name, i, apps=None, **keys)


def open_ports(names):
    """Gives each `site` its app port. `sign` undoes that."""
    for i, name in enumerate(names):
        text = open(path := f"cove/nodes/{name}/node.toml").read()
        open(path, "w").write(text.replace("127.0.0.1:4557", f"127.0.0.1:{BASE + 3 * i + 1}"))


def stay_at(i, *residents):
    for who in residents:
        app(who, "--gateway", f"127.0.0.1:{BASE + 3 * i + 1}", "status")
