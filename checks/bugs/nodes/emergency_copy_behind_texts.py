"""A saved emergency is lost with one gateway, as its second copy waits behind every ordinary text on a slow link.

Two gateways are joined by an always-up satellite link of 9,600 bit/s, and `harbor run` plays them as real processes.
At A, 100 residents write three short texts each to B. Sara then sends an emergency to Rita, who lives at A and whose
phone is off, and is told "saved". Her next emergency, to Dan at B, crosses in a second or two, so the link has room for
emergencies. Her phone then goes off for good. A whole minute later A is destroyed. Rita attaches at B, which should
have her emergency.

The control leaves the ordinary texts out.
"""

import json
import subprocess

from rig import CONTROL, HARBOR, finish
from scenarios import link, node, scenario, step

pairs = [(f"a{number}", f"b{number}") for number in range(100)]
homes = {"sara": "A", "rita": "A", "dan": "B"} | {who: who[0].upper() for pair in pairs for who in pair}
texts = [
    step(
        10 + 0.03 * number,
        "send",
        id=number,
        from_=a,
        to=b,
        class_="normal",
        text=f"The power is out. How are you? {number}",
    )
    for number, (a, b) in enumerate(3 * pairs)
]
scenario(
    "story",
    node("A", 0) + node("B", 40) + link("A", "B", "satellite", 9600, "delay_ms = 300"),
    homes,
    [
        step(1, "move", resident="rita", node=None),
        *([] if CONTROL else texts),
        step(
            20,
            "send",
            id="plea",
            from_="sara",
            to="rita",
            class_="emergency",
            text="The water is in the house",
        ),
        step(21, "send", id="later", from_="sara", to="dan", class_="emergency", text="Please find Rita"),
        step(25, "move", resident="sara", node=None),
        step(80, "kill", nodes=["A"]),
        step(90, "move", resident="rita", node="B"),
        step(180, "end"),
    ],
    [*pairs, ("sara", "rita"), ("sara", "dan")],
)
subprocess.run([HARBOR, "run", "story", "--out", "out"], check=True, timeout=400)
events = list(map(json.loads, open("out/history.jsonl")))


def when(**keys):
    return next((round(it["t"], 1) for it in events if keys.items() <= it.items()), None)


saved, crossed, shown = (
    when(ev="accepted", id="plea"),
    when(ev="shown", to="dan"),
    when(ev="shown", to="rita"),
)
assert saved and crossed, (saved, crossed)
others = sum(it["ev"] == "shown" and it["to"].startswith("b") for it in events)
finish(
    shown is not None,
    "Rita sees the emergency that was saved a minute before its gateway was lost",
    f"saved at {saved} s and shown at {shown}; a later emergency had crossed by {crossed} s, and {others} ordinary texts crossed",
)
