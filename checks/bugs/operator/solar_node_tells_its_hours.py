"""The quay has a Victron battery monitor on a serial port, and the hill a script that writes its voltage into a file. The quay's battery runs low.
Right: the status, the metrics and the watch say how long each has, the quay refuses a file and takes a text, and a script that writes nonsense is named.
(Control: the battery stays full.)"""

import os
import threading
import time
import tty
import urllib.request

from apps import app, friends, send
from nodes import node_status, start_node
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, harbor, until

monitor, port = os.openpty()
tty.setraw(port)
fields = {"V": 13100, "I": -400, "SOC": 800, "TTG": 1200}


def speak():
    while True:
        block = (
            "".join(f"\r\n{label}\t{value}" for label, value in fields.items()).encode() + b"\r\nChecksum\t"
        )
        os.write(monitor, block + bytes([-sum(block) % 256]))
        time.sleep(1)


def write_voltage(text):
    open("volts.new", "w").write(text)
    os.replace("volts.new", "volts")


def battery(i):
    return ((node_status(i) or {}).get("node") or {}).get("battery") or {}


def watch():
    return harbor("watch", "cove", f"127.0.0.1:{BASE + 4}", "--once", must=False).stdout


threading.Thread(target=speak, daemon=True).start()
write_voltage("12.1 V\n")
region(
    gateway("quay", 0, charge_from=os.ttyname(port)),
    gateway("hill", 1, charge_from=os.path.abspath("volts"), battery_type="lead-acid", battery_wh=400),
    link("quay", "hill"),
)
_, ben = friends("quay", "hill")
start_node("quay", 0, 60), start_node("hill", 1, 60)
assert until(lambda: battery(0).get("minutes_left") == 1200, 60), battery(0)
assert until(lambda: battery(1).get("percent") == 50, 60), battery(1)
open("roof.jpg", "wb").write(os.urandom(50_000))
if CONTROL:
    sent = app("ana", "send", "--to", ben, "--file", "roof.jpg", "--until", "saved", must=False)
    finish(sent.returncode == 0 and "battery is low" not in watch(), "a file goes", sent.stderr)

fields = {**fields, "SOC": 120, "TTG": 180}
write_voltage("about half")
assert until(lambda: battery(0).get("percent") == 12, 90), battery(0)
refused = app("ana", "send", "--to", ben, "--file", "roof.jpg", "--until", "saved", must=False)
metrics = urllib.request.urlopen(f"http://127.0.0.1:{BASE + 2}/metrics").read().decode()
found = {
    "refusal": "battery is too low" in refused.stdout + refused.stderr,
    "text": send("ana", ben, "We are on the roof", "saved", 60),
    "status": "12%, about 3 h left" in harbor("status", f"127.0.0.1:{BASE + 2}").stdout,
    "metrics": "harbor_battery_left_seconds 10800" in metrics,
    "watch": until(lambda: "battery is low" in watch(), 60),
    "nonsense": until(lambda: "must hold a percentage" in str(node_status(1)["problems"]), 60),
}
finish(all(found.values()), "each of them says so", f"{found}, and {refused.stdout + refused.stderr}")
