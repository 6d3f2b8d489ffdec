"""A solar node's board has an empty battery socket, which Linux lists with present=0 and a capacity of 0. Its real battery is at 80%.
Right: the watch shows 80%, and no alarm. (Control: there is no empty socket. The power supplies are a mock, in the script's own mount table.)"""

import isolated  # noqa: F401

# isort: split
import os
import subprocess

from nodes import start_node
from regions import gateway, region
from rig import BASE, CONTROL, finish, harbor, until

supplies = {"ups": {"type": "Battery", "present": 1, "capacity": 80, "status": "Discharging"}}
if not CONTROL:
    supplies["socket"] = {"type": "Battery", "present": 0, "capacity": 0, "status": "Unknown"}
for name, files in supplies.items():
    os.makedirs(f"class/power_supply/{name}")
    for file, value in files.items():
        open(f"class/power_supply/{name}/{file}", "w").write(f"{value}\n")
subprocess.run(["mount", "--bind", "class", "/sys/class"], check=True)
region(gateway("quay", 0))
start_node("quay", 0, 60)


def watch():
    return harbor("watch", "cove", f"127.0.0.1:{BASE + 1}", "--once", must=False)


until(lambda: "battery" in watch().stdout, 12)
done = watch()
finish(
    "battery is low" not in done.stdout and "quay" in done.stdout,
    "no word of a low battery",
    f"exit code {done.returncode}, and {done.stdout + done.stderr}",
)
