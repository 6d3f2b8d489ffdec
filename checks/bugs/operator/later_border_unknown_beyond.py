"""Bay, Hill, Moor and Dale lie in a line, and join in that order. Each newcomer signs with every county that has joined, by the three commands
of the guide, so every pair has a treaty, and every command ends with "as they have". All nodes run the latest plans. Ana in Bay sends Dee in
Dale a text and an emergency. Right: they arrive, or some command has said who else needs a plan that adds a border.
(CONTROL: Bay's operator takes Hill's and Moor's plans once more, unasked.)"""

import time

from apps import app, resident, send
from counties import Wifi, run, start, treat
from listings import texts
from regions import gateway, region
from rig import CONTROL, finish, until

NODES = {"bay": "quay", "hill": "depot", "moor": "mill", "dale": "ford"}
COUNTIES = list(NODES)

for i, of in enumerate(COUNTIES):
    region(gateway(NODES[of], i), name=of)
    for other in reversed(COUNTIES[:i]):
        border = ["--link", NODES[other], NODES[of]] * (other == COUNTIES[i - 1])
        said = [treat(other, of, *border), treat(of, other), treat(other, of)]
        assert "as they have" in said[-1].stdout
        words = "".join(it.stdout + it.stderr for it in said)
        if any(f'"{third}"' in words for third in COUNTIES if third not in (of, other)):
            finish(True, "a word about the counties beyond", words)
if CONTROL:
    treat("bay", "hill"), treat("bay", "moor")
ana, dee = resident("ana", "quay", "bay"), resident("dee", "ford", "dale")
app("ana", "add", dee), app("dee", "add", ana)
for i, of in enumerate(COUNTIES):
    start(NODES[of], i, of)
Wifi("ana", 0), Wifi("dee", 3), run("ana"), run("dee")
assert send("ana", "dee", "May we come?", "saved") and send(
    "ana", "dee", "Fetch us", "saved", 20, "--emergency"
)
finish(
    until(lambda: time.sleep(2) or len(texts("dee", "ana")) == 2, 240),
    "Dee has both",
    f"she has {texts('dee', 'ana')}",
)
