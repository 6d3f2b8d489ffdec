"""Two gateways have a link through another make of bundle node, and a radio. The far one loses its internet.
An emergency for it must then go by radio. Needs unshare, ip and nft. (CONTROL: the near one loses its internet.)"""

import subprocess
import time

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, link, modem, region
from relay import Relay
from rig import BASE, CONTROL, finish, until


def nft(*rules):
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="table ip t {\nchain c {\ntype filter hook output priority 0\n"
        + "".join(rule + "\n" for rule in rules)
        + "}\n}\n",
    )


air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(gateway("quay", 0), radio, gateway("isle", 1), radio, link("quay", "isle"), channel("quay", "isle"))
ana, ben = resident("ana", "quay"), resident("ben", "isle")
near, far = Relay(BASE + 13), Relay(BASE + 14)  # One node, with a port for each side.
far.queues = near.queues
near.stand_in("quay", "isle")
text = open("cove/nodes/isle/node.toml").read()
open("cove/nodes/isle/node.toml", "w").write(text.replace(f':{near.port}"', f':{far.port}"'))
node("quay"), node("isle")
assert until(lambda: node_status(0) and node_status(1), 10)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "Can you hear me?") and until(
    lambda: all(node_status(i)["app_connections"] == 1 for i in (0, 1)), 10
)
cut = near.port if CONTROL else far.port
nft(
    f"tcp dport {{ {BASE + 1}, {BASE + 4} }} tcp flags syn reject with tcp reset",
    f"tcp dport {cut} drop",
    f"tcp sport {cut} drop",
)
time.sleep(30)
start, copies = time.monotonic(), len(near.sizes)
assert send("ana", ben, "The roof is off", "saved", 10, "--emergency")
is_shown = until(lambda: time.sleep(1) or len(lines("ben", "list", ana)) == 2, 180)
status = node_status(0)
finish(
    is_shown,
    "the emergency is shown within 180 s",
    f"shown={is_shown} after {time.monotonic() - start:.0f} s; {len(near.sizes) - copies} bundles went to the relay; on the air {status['node']['radio']['air_bytes']}; "
    f"its gateway's problems {[problem['part'] for problem in status['problems']]}",
)
