"""One desk's dispatcher is off shift, and their gateway has had a new card since they last attached. Another desk is staffed, one
link away. A resident at the first gateway has made a key that begins with the same two bytes as that dispatcher's, and their app
says "taken" to whatever it is handed. In the control, that resident has any other key. Needs unshare and ip."""

import contextlib
import threading

import isolated  # noqa: F401
from apps import app, lines, page, resident
from bare_app import BareApp, Key, key_of, take_varint, varint
from nodes import node, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, harbor, until

region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
cards = {"Quay desk": resident("first", "quay"), "Hill desk": resident("second", "hill")}
for name, card in cards.items():
    harbor("region", "desk", "cove.toml", name, card)
harbor("region", "sign", "cove.toml", "cove")
app("second", "--region", "cove/region.plan", "card"), resident("ana", "quay")
key = Key(b"" if CONTROL else key_of(cards["Quay desk"])[:2])
node("quay"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
page("second", 0), page("ana", 1)
assert until(lambda: all(node_status(i)["node"]["attached_apps"] for i in range(2)), 10)

other, taken = BareApp(BASE + 1), []
other.attach(key, home=0)


def take_all():
    with contextlib.suppress(OSError):
        while True:
            kind, rest = other.hear(5)
            if kind == other.DELIVER:
                taken.append(rest)
                other.send(b"\6" + varint(take_varint(rest)[0]))


threading.Thread(target=take_all, daemon=True).start()
app("ana", "call", "--until", "saved", "We are on the roof")
shown = until(lambda: lines("second", "calls"), 180)
stage = lines("ana", "list", "Emergency call")[0]["call"]["stage"]
finish(
    shown,
    "the staffed desk shows the call within 180 s",
    f"it has {len(shown)} calls; the caller is told {stage!r}; the other resident was handed {len(taken)} envelopes",
)
