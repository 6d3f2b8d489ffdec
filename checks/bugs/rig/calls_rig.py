"""Small regions with desks and alerters, and the commands that a page gives."""

import json
import socket

from apps import app, lines
from nodes import node, node_status
from proxies import Cable, move_port
from rig import BASE, until


def start(*names):
    """Starts these gateways, which are the region's first, and waits for them."""
    nodes = [node(name) for name in names]
    assert until(lambda: all(map(node_status, range(len(names)))), 60)
    return nodes


def cables(*names):
    """Puts a cable before each of the region's first gateways. Returns a function that cuts or mends them all."""
    wires = [Cable(BASE + 3 * i, BASE + 12 + i) for i in range(len(names))]
    for i, name in enumerate(names):
        move_port(name, BASE + 3 * i, BASE + 12 + i)

    def set_up(is_up):
        for wire in wires:
            wire.is_up = is_up

    return set_up


def ask(who, do, **fields):
    """Gives a running app one command, as its page does."""
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(f"{who}/app.sock")
        link.sendall(json.dumps({"do": do, **fields}).encode() + b"\n")
        for line in map(json.loads, link.makefile()):
            if "status" not in line:
                assert "answer" in line, line
                return line["answer"]
    return None


def publish_by(who):
    return app(who, "--region", "cove/region.plan", "publish")


def alerts(who):
    return [
        (
            a["wordings"][0]["text"],
            a["state"],
            "here" if a["is_here"] else "elsewhere",
            "news" if a["is_news"] else "silent",
        )
        for a in lines(who, "alert", "list")
    ]


def keep_apart(**residents):
    """Puts each of the region's first gateways, in order, within reach of only these residents. Call it before they start."""
    for i, (name, theirs) in enumerate(residents.items()):
        move_port(name, BASE + 3 * i + 1, BASE + 9 + i)
        for who in theirs:
            app(who, "--gateway", f"127.0.0.1:{BASE + 9 + i}", "card")
