"""A plan is signed 65,536 s after the last. Town runs it, and isle, which the watch can't ask, does not. `watch --once` must say that isle lacks it.
In the control it is signed a second later. Needs libfaketime."""

import shutil
import signal
import time

from clocks import wrong_clock
from nodes import node, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, harbor, until

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
shutil.copytree("cove/nodes", "sites/nodes")
town, isle = node("town", "sites"), node("isle", "sites")


def watch():
    return harbor("watch", "cove", f"127.0.0.1:{BASE + 1}", "--once", must=False)


assert until(lambda: watch().returncode == 0, 90)
serial = node_status(0)["plan_serial"] + 65536 + CONTROL
later = {**wrong_clock(time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(serial))), "TZ": "UTC"}
harbor("region", "sign", "cove.toml", "cove", env=later)
isle.send_signal(signal.SIGSTOP)  # So that the plan can't spread to it.
shutil.copy("cove/region.plan", "sites/nodes/town/region.plan")
town.send_signal(signal.SIGHUP)
assert until(lambda: (node_status(0) or {}).get("plan_serial") == serial, 40)
done = watch()
[line] = [line for line in done.stdout.splitlines() if line.startswith("isle")]
finish(
    "lacks the latest plan" in line, "isle lacks the latest plan", f"exit {done.returncode}: {done.stdout}"
)
