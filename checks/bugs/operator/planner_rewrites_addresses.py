"""`harbor plan --write` on a built region that passes the test must keep what it has. Here `school` only dials out, as from behind NAT, and
serves apps only on its own Wi-Fi. `shed` states no `apps`, so it serves them only on loopback. In the control, both have addresses and `apps` already."""

import tomllib

from regions import gateway, link
from rig import CONTROL, finish, harbor


def site(i, apps):
    return (
        {"address": f"192.168.1.{i}:4556", "apps": apps or "127.0.0.1:4557"}
        if CONTROL
        else {"address": None, "apps": apps}
    )


text = (
    gateway(
        "hall", 0, residents=60, dispatch=True, address="192.168.1.9:4556", apps="10.73.0.1:4557", status=None
    )
    + gateway("school", 1, residents=60, status=None, **site(1, "10.73.0.1:4557"))
    + gateway("shed", 2, residents=0, status=None, **site(2, None))
    + link("school", "hall")
    + link("shed", "hall")
)
open("built.toml", "w").write(text)
said = harbor("plan", "built.toml", "--write", "planned.toml", "--jobs", 2)
assert "It carries the storm" in said.stdout
pairs = zip(tomllib.loads(text)["node"], tomllib.load(open("planned.toml", "rb"))["node"], strict=False)
changes = [
    f"{old['name']}: {key} {old.get(key)} -> {new.get(key)}"
    for old, new in pairs
    for key in ("address", "apps")
    if old.get(key) != new.get(key)
]
finish(not changes, "no address changes", changes)
