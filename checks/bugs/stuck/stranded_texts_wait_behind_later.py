"""Ana's 12 texts for the radio are saved at hall, which is then destroyed. Her app is at shed, next door, within seconds.
Cy and Di keep writing there, which takes a quarter of the channel, and Ed there gets texts.
Her texts should not wait behind all that they write later. In the control hall stands."""

import base64
import itertools
import os
import threading
import time

from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, kill, until

PATIENCE_S = 240


def words() -> str:
    return base64.b64encode(os.urandom(250)).decode()


def chat() -> None:
    for writer in itertools.cycle(["cy", "di"]):  # Each stays within a sender's share.
        send(writer, "ben", words(), "saved")
        send("ben", "ed", "Any news?", "saved")
        time.sleep(4)


def shown() -> int:
    return sum(line["text"] in texts for line in lines("ben", "list", "ana"))


air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(
    gateway("hall", 0),
    tnc,
    gateway("shed", 1),
    tnc,
    gateway("quay", 2, x_km=9),
    tnc,
    link("hall", "shed"),
    channel("hall", "shed", "quay"),
)
homes = {"ana": "hall", "ben": "quay", "cy": "shed", "di": "shed", "ed": "shed"}
cards = {who: resident(who, home) for who, home in homes.items()}
for who in ["ana", "cy", "di"]:
    app(who, "add", cards["ben"])
    app("ben", "add", cards[who])
app("ben", "add", cards["ed"])
hall, _, _ = node("hall"), node("shed"), node("quay")
assert until(lambda: all(map(node_status, range(3))), 20)
for i, who in enumerate(homes):
    page(who, i)
assert send("ana", "ben", "Are you there?", seconds=90) and lines("ana", "status")[0]["gateway"] == "hall"
threading.Thread(target=chat, daemon=True).start()
time.sleep(200)
texts = [words() for _ in range(12)]
assert all(send("ana", "ben", text, "saved") for text in texts)
if not CONTROL:
    kill(hall)
    assert until(lambda: lines("ana", "status")[0]["gateway"] == "shed", 60)
start, spent, before = time.monotonic(), air.seconds, len(lines("ben", "list", "cy"))
until(lambda: shown() == len(texts) or time.sleep(2), PATIENCE_S)
finish(
    shown() == len(texts),
    f"Ben has her 12 saved texts within {PATIENCE_S} s",
    f"{shown()} after {time.monotonic() - start:.0f} s, and {len(lines('ben', 'list', 'cy')) - before} that Cy wrote later; "
    f"the channel was busy for {air.seconds - spent:.0f} s; shed has made {node_counts(1)['counts'].get('repairs_by_radio')} repairs",
)
