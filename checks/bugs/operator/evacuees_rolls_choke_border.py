"""4,000 residents of Bay, each with a real app, attach once at Hill's Depot, which an idle Wi-Fi link joins to Bay. Nothing fails, and they write nothing.
Every 10 s one more comes, and Hal at Depot writes to Ben in Bay. Right: each text is delivered within 45 s. (CONTROL: Depot is Bay's own.) It takes up to 14 minutes."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from apps import app, resident, send
from counties import HIDDEN, Wifi, run, start, treaty
from nodes import node_counts, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish

end = time.time() + 660
if CONTROL:
    region(gateway("quay", 0), gateway("depot", 1), link("quay", "depot"), name="bay")
else:
    region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
    treaty("bay", "hill", "--link", "quay", "depot", "--carrier", "wifi")
host = "bay" if CONTROL else "hill"
ben, hal = resident("ben", "quay", "bay"), resident("hal", "depot", host)
app("ben", "add", hal), app("hal", "add", ben)
start("quay", 0, "bay"), start("depot", 1, host)
Wifi("ben", 0), Wifi("hal", 1), run("ben"), run("hal")


def arrive(who):
    app(who, "--region", "bay/region.plan", "init", who, "quay")
    app(who, "--gateway", f"127.0.0.1:{BASE + 4 + HIDDEN}", "status", must=False)
    shutil.rmtree(who)


with ThreadPoolExecutor(6) as pool:
    list(pool.map(arrive, [f"evacuee{n}" for n in range(4000)]))
waits = []
while not waits or (time.time() < end and max(waits) < 45):
    arrive(f"late{len(waits)}")
    began = time.time()
    send("hal", "ben", f"Text {len(waits)}", "delivered", 180)
    waits.append(round(time.time() - began)), time.sleep(10)
finish(
    max(waits) < 45,
    "each text is delivered within 45 s",
    f"they took {waits} s (180 means not at all); Quay counts {node_counts(0)['drops']}; the problems are {[node_status(i)['problems'] for i in (0, 1)]}",
)
