"""A sheet gives each site an IPv6 address. Its draft is signed as it is, but that the mill has `0.0.0.0` for apps, as older drafts do.
The link, both apps, `harbor status` and the poster must all work. In the control the addresses are IPv4."""

import subprocess
import urllib.request

import isolated  # noqa: F401
from apps import app, page, resident, send
from nodes import node
from rig import CONTROL, finish, harbor, until

town, mill = ("10.20.0.1", "10.20.0.2") if CONTROL else ("[fd20::1]", "[fd20::2]")
bare = [host.strip("[]") for host in (town, mill)]
for address in bare:
    subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)
open("sites.csv", "w").write(
    f"Name,Latitude,Longitude,Wi-Fi to,IP address\ntown,53.90,-4.30,mill,{bare[0]}\nmill,53.91,-4.31,,{bare[1]}\n"
)
draft = harbor("region", "import", "sites.csv", "--band", "eu868").stdout.split("\n")
first, second = [number for number, line in enumerate(draft) if line.startswith("apps")]
draft[first] += f'\nstatus = "{town}:4558"'
draft[second] = f'apps = "0.0.0.0:4567"\nstatus = "{mill}:4558"'
open("cove.toml", "w").write("\n".join(draft))
harbor("region", "keys", "cove.toml", "cove"), harbor("region", "sign", "cove.toml", "cove")
node("town"), node("mill")
answers = until(
    lambda: all(harbor("status", f"{it}:4558", must=False).returncode == 0 for it in (town, mill)), 30
)
resident("ana", "town")
app("ana", "add", resident("ben", "mill"))
page("ben", 0)
delivered = send("ana", "ben", "Are you dry?", seconds=60)
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
poster = delivered and f"http://{town}:4557/" in direct.open(f"http://{town}:4557/poster").read().decode()
finish(answers and poster, "a status, a delivery and a poster", f"{answers}, {delivered} and {poster}")
