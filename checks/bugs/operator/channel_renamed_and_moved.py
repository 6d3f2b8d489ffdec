"""A town is on two channels, and a rock only on the second. The operator removes the first, renames the second, signs with --renumber and publishes. A new name is a
new tuning, so both must stay on the old for 5 minutes, and an emergency must cross meanwhile. Needs nft. In the control the first channel stays."""

import shutil
import subprocess
import time

from apps import app, page, resident, send
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, harbor, until
from sites import runs_newest

airs = Air(BASE + 12), Air(BASE + 13)


def parts(has_first, second):
    bay, other = (
        modem(tcp=f"127.0.0.1:{BASE + 12}") * has_first,
        modem(channel=second, tcp=f"127.0.0.1:{BASE + 13}"),
    )
    nodes = gateway("town", 0) + bay + other, gateway("isle", 1) + bay, gateway("rock", 2) + other
    channels = channel("town", "isle") * has_first, channel("town", "rock").replace("bay", second)
    return *nodes, link("isle", "town"), *channels


region(*parts(True, "cape"))
shutil.copytree("cove/nodes", "sites/nodes")
ana, _, _ = resident("ana", "town"), resident("ben", "rock"), resident("operator", "town")
node("town", "sites"), node("rock", "sites")
assert until(lambda: node_status(0) and node_status(2), 30)
page("ana", 0), page("ben", 1)
assert send("ben", ana, "Can you hear me?", "delivered", 60)
open("cove.toml", "w").write('name = "cove"\n' + "".join(parts(CONTROL, "sound")))
harbor("region", "sign", "cove.toml", "cove", "--renumber")
app("operator", "--region", "cove/region.plan", "publish")
# Neither app can walk over to the other gateway.
rule = f"tcp dport {{ {BASE + 1}, {BASE + 7} }} tcp flags syn reject with tcp reset"
table = f"table ip t {{\nchain c {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
subprocess.run(["nft", "-f", "-"], text=True, check=True, input=table)
time.sleep(30)
finish(
    send("ben", ana, "The roof is off", "delivered", 60, "--emergency"),
    "the emergency is delivered within 60 s",
    f"the town runs the new plan: {runs_newest('town')}; the rock: {runs_newest('rock')}",
)
