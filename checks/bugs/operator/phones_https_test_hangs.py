"""A phone on a Pi's Wi-Fi tests for the internet by HTTPS, at the address that the kit's DNS gives for every name. The Pi forwards nothing.
Right: it is refused at once, so that the phone can ask whether to stay. Needs nft. (CONTROL: it tries the Pi's own address.)"""

import isolated  # noqa: F401

# isort: split
import subprocess
import sys

from regions import gateway, region
from rig import CONTROL, finish, harbor

region(gateway("hall", 0, apps="10.73.0.1:4557"))
harbor("pi", "cove/nodes/hall", "kit", "--access-point", "wlan0")
phone = subprocess.Popen(
    ["unshare", "-n", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
)
assert phone.stdout and phone.stdout.readline()
on_phone = f"nsenter -t {phone.pid} -n"
for command in [
    f"ip link add name wlan0 type veth peer name radio netns {phone.pid}",
    "ip address add 10.73.0.1/20 dev wlan0",
    "ip link set wlan0 up",
    "nft -f kit/etc/harbor/harbor.nft",
    f"{on_phone} ip address add 10.73.0.9/20 dev radio",
    f"{on_phone} ip link set radio up",
    f"{on_phone} ip route add default via 10.73.0.1",
]:
    subprocess.run(command.split(), check=True)
probe = f"import socket; socket.create_connection(('{'10.73.0.1' if CONTROL else '192.0.2.1'}', 443), 8)"
said = subprocess.run([*on_phone.split(), sys.executable, "-c", probe], capture_output=True, text=True).stderr
phone.communicate()
finish("ConnectionRefusedError" in said, "port 443 is refused", said.strip().split("\n")[-1])
