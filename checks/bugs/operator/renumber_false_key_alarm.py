"""Three nodes share a channel. While one is off, the operator takes the first off the channel, as it now has a link, signs with --renumber and publishes. The one
that was off comes back. No node may then say that its key is in other hands. In the control the last member is the one that goes."""

import shutil
import time

from apps import app, resident
from nodes import node, node_status, start_node
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, harbor, until
from sites import runs_newest


class NoEcho(Air):
    """A modem that is reopened must not hear what it sent before."""

    def write(self, fd, frame):
        if frame[:1] != b"\0" or self.frames[-1][0] not in self.closed:
            super().write(fd, frame)

    def read(self, fd):
        super().read(fd)
        self.closed |= {fd}

    closed = frozenset()


names, air, radio = ["farm", "isle", "town"], NoEcho(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")


def parts(*members):
    nodes = [gateway(name, i) + radio * (name in members) for i, name in enumerate(names)]
    return *nodes, link("farm", "town"), channel(*members)


region(*(parts("isle", "town", "farm") if CONTROL else parts("farm", "isle", "town")))
shutil.copytree("cove/nodes", "sites/nodes")
resident("operator", "town"), node("town", "sites"), node("farm", "sites")
assert until(lambda: node_status(0) and node_status(2), 30)
open("cove.toml", "w").write('name = "cove"\n' + "".join(parts("isle", "town")))
harbor("region", "sign", "cove.toml", "cove", "--renumber")
app("operator", "--region", "cove/region.plan", "publish")
assert until(lambda: runs_newest("town"), 60)
start_node("isle", 1, within_s=30, of="sites")
time.sleep(30)
alarms = {
    name: it["cause"]
    for i, name in enumerate(names)
    for it in node_status(i)["problems"]
    if it["part"] == "key"
}
finish(not alarms, "no problem with a key", alarms)
