"""A town and an island share only a radio. The operator renames the channel, which counts as a new tuning, copies the plan to the town and reloads that node, as
plans.md allows. The island must get the plan, and an emergency must cross meanwhile. Needs nft. In the control the plan is published."""

import shutil
import signal
import subprocess
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, harbor, until

air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(gateway("town", 0), radio, gateway("isle", 1), radio, channel("town", "isle"))
shutil.copytree("cove/nodes", "sites/nodes")
ana, ben, _ = resident("ana", "town"), resident("ben", "isle"), resident("operator", "town")
town, _ = node("town", "sites"), node("isle", "sites")
assert until(lambda: node_status(0) and node_status(1), 30)
page("ana", 0), page("ben", 1)
assert send("ben", ana, "Can you hear me?", "delivered", 60)
text = open("cove.toml").read()
open("cove.toml", "w").write(text.replace('"bay"', '"sound"'))
serial = int(harbor("region", "sign", "cove.toml", "cove").stdout.split()[2].rstrip("."))
if CONTROL:
    app("operator", "--region", "cove/region.plan", "publish")
else:
    shutil.copy("cove/region.plan", "sites/nodes/town/region.plan"), town.send_signal(signal.SIGHUP)
# Neither app can walk over to the other gateway.
rule = f"tcp dport {{ {BASE + 1}, {BASE + 4} }} tcp flags syn reject with tcp reset"
table = f"table ip t {{\nchain c {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
subprocess.run(["nft", "-f", "-"], text=True, check=True, input=table)
time.sleep(5)
assert send("ben", ana, "The roof is off", "saved", 10, "--emergency")
is_shown = bool(until(lambda: time.sleep(1) or len(lines("ana", "list", ben)) == 2, 90))
held = [node_status(i)["node"]["bulletins"]["newest_plan"] for i in range(2)]
finish(
    is_shown and held == [serial] * 2,
    "the emergency is shown within 90 s, and both hold the new plan",
    f"shown: {is_shown}; they hold {held}, and the town lists {node_status(0)['problems']}",
)
