"""The only desk is at the hall, whose node dies. Ana calls at the quay and writes 30 texts, which it saves and can't pass on.
Beside that, `harbor run --map` plays a hall that dies, and five texts for it that are saved at the quay.
Right: the watch, the status and the metrics count just what the quay's store holds, and the live map five bundles.
(Control: both halls live and the call is taken, so that no emergency waits, and no text.) Needs chromium."""

import http.client
import re
import time

from apps import app, lines, page, resident, send, take_plan
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import BASE, CONTROL, finish, harbor, kill, until
from watching import open_page, open_watch, start_run, text_to_ben, tile

TEXTS = 30
timeline: list[dict[str, object]] = [] if CONTROL else [{"t": 2, "do": "kill", "nodes": ["hall"]}]
timeline += [text_to_ben(10 + n, n) for n in range(5)]
timeline += [{"t": 590, "do": "move", "resident": "ben", "node": None}, {"t": 600, "do": "end"}]
start_run(["quay", "hall"], link("quay", "hall"), timeline)

region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall"))
card = resident("maria", "hall")
harbor("region", "desk", "cove.toml", "maria", card)
sign()
take_plan("maria")
resident("ana", "quay")
_, hall = node("quay"), node("hall")
assert until(lambda: node_status(0) and node_status(1), 10)
maria, _ = page("maria", 0), page("ana", 1)
watch, live_map = open_watch(), open_page("run")
assert send("ana", card, "Hello")

if not CONTROL:
    for child in (hall, maria):
        kill(child)
    time.sleep(10)
app("ana", "call", "--until", "shown" if CONTROL else "saved", "The water is in the house")
assert all(send("ana", card, f"Text {n}", "saved") for n in range(TEXTS))
if CONTROL:
    app("maria", "mark", "taken", lines("maria", "calls")[0]["id"])
# A node reports once a minute, and mail with no way on gathers for 30 s before it is put aside.
time.sleep(75)


def counts() -> dict[str, int]:
    quay = node_status(0)["node"]
    connection = http.client.HTTPConnection("127.0.0.1", BASE + 2)
    connection.request("GET", "/metrics")
    metrics = re.findall(r"^harbor_waiting_bundles\S+ (\d+)", connection.getresponse().read().decode(), re.M)
    return {
        "store": quay["store"]["bundles"] - quay["kept_for_repair"],
        "status": int(re.findall(r"Waiting: (\d+)", harbor("status", f"127.0.0.1:{BASE + 2}").stdout)[0]),
        "metrics": sum(map(int, metrics)),
        "watch": tile(watch, "Bundles waiting"),
    }


def others() -> tuple[int, int]:
    return tile(watch, "Emergencies waiting"), tile(live_map, "Bundles waiting")


def is_right() -> bool:
    (calls, on_map), all_counts = others(), set(counts().values())
    if CONTROL:
        return (calls, on_map) == (0, 0) and max(all_counts) < TEXTS
    return calls >= 1 and on_map == 5 and len(all_counts) == 1 and min(all_counts) > TEXTS


finish(
    until(is_right, 75),
    "what waits is counted",
    f"{counts()}; the watch's emergencies and the map's bundles are {others()}",
)
