"""Ana's clock was three days fast when she set her app up, and has been right since. Ben returns after some hours, and gets two of her
handshakes out of order. He deletes the key that she goes on with, and can't read her next saved text. Right: he gets it."""

import time

from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node_status
from regions import gateway, link, region
from rig import CONTROL, finish, spawn, stop, until

region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
days = {**wrong_clock("+0" if CONTROL else "+3d"), "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
app("ana", "--region", "cove/region.plan", "init", "ana", "hall", env=days)
wrong_clock("+0")
for name in ("hall", "quay"):
    spawn(name, "node", f"cove/nodes/{name}/node.toml", env=days)
assert until(lambda: node_status(0) and node_status(1), 20)
ben, cai = resident("ben", "quay"), resident("cai", "quay")
resident("dee", "quay")


def stay(*people):
    apps = [spawn(who, "app", "--folder", who, env=days) for who in people]
    time.sleep(5)
    [(stop(it)) for it in apps]


def write(who, to, text):
    return app(who, "send", "--to", to, text, env=days)


write("ana", ben, "hello"), stay("ana", "ben", "cai")
for i in range(
    8
):  # Other people's mail comes and goes at quay, which changes the order in which it hands Ben's over.
    write("dee", cai, f"text {i}")
write("ana", ben, "are you there?")
wrong_clock("+1h"), stay("ana")
stay("cai", "dee")
wrong_clock("+8h"), stay("ana")
stay("ana", "ben")

write("ana", ben, "meet me at the school")  # It is saved, and she closes her app.
page("ben", 0, env=days)


def shown():
    return [
        line["text"]
        for talk in lines("ben", "list")
        for line in lines("ben", "list", talk["key"])
        if line["text"]
    ]


finish(
    until(lambda: "meet me at the school" in shown(), 150),
    "Ben has all three saved texts",
    f"he has {shown()}",
)
