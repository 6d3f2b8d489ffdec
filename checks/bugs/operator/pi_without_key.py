"""The operator deleted their copy of a node's key, as the guide allows. The changelog's upgrade then needs a new kit for that Pi, which `harbor pi` must make."""

import os

from regions import gateway, region
from rig import CONTROL, HARBOR, finish, harbor

region(gateway("school", 0))


def kit(name):
    return harbor(
        "pi", "cove/nodes/school", name, "--no-wifi", "--program", HARBOR, "--any-machine", must=False
    )


assert kit("first").returncode == 0
if not CONTROL:
    os.remove("cove/nodes/school/node.key")
harbor("region", "sign", "cove.toml", "cove")
done = kit("second")
finish(
    done.returncode == 0 or "--renew" in done.stderr or "from the node" in done.stderr,
    "a kit that keeps the Pi's own key, or an error that says how to get one",
    f"exit {done.returncode}: {done.stderr}",
)
