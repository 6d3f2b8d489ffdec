"""Two nodes, a day old, share only a radio that has hardly been used. The operator renames the channel, and installs the new files on both. Texts must go on
crossing, both while the new name waits and after it, and no record of airtime has been lost. Needs nft. In the control the channel keeps its name."""

import os
import shutil
import signal
import subprocess
import time

from apps import page, resident, send
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, harbor, until

names, air, radio = ["town", "isle"], Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(gateway("town", 0), radio, gateway("isle", 1), radio, channel(*names))
shutil.copytree("cove/nodes", "sites/nodes")
for name in names:
    os.utime(f"sites/nodes/{name}/node.key", (time.time() - 86400,) * 2)
ana, ben = resident("ana", "town"), resident("ben", "isle")
nodes = [node(name, "sites") for name in names]
assert until(lambda: node_status(0) and node_status(1), 30)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "Can you hear me?", "delivered", 60)
# Neither app can walk over to the other gateway.
rule = f"tcp dport {{ {BASE + 1}, {BASE + 4} }} tcp flags syn reject with tcp reset"
table = f"table ip t {{\nchain c {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
subprocess.run(["nft", "-f", "-"], text=True, check=True, input=table)
text = open("cove.toml").read()
open("cove.toml", "w").write(text if CONTROL else text.replace('"bay"', '"sound"'))
serial = int(harbor("region", "sign", "cove.toml", "cove").stdout.split()[2].rstrip("."))
time.sleep(5)
for name, child in zip(names, nodes, strict=True):
    for file in "node.toml", "region.plan":
        shutil.copy(f"cove/nodes/{name}/{file}", f"sites/nodes/{name}")
    child.send_signal(signal.SIGHUP)
time.sleep(5)
# A new name waits for five minutes.
is_delivered_meanwhile = send("ana", ben, "The road is shut", "delivered", 90)
assert until(lambda: time.sleep(1) or all(node_status(i)["plan_serial"] == serial for i in range(2)), 420)
time.sleep(5)
is_delivered_after = send("ana", ben, "The road is open", "delivered", 90)
finish(
    is_delivered_meanwhile and is_delivered_after,
    "each text is delivered within 90 s",
    f"during the wait: {is_delivered_meanwhile}; after it: {is_delivered_after}; "
    f"the nodes list {[it['cause'] for i in range(2) for it in node_status(i)['problems']]}",
)
