"""Ana's app is closed, and a text from each of Ben and Cy waits at her gateway. A script runs `list ben` and `list cy` side by side, in twenty such rounds.
Right: each prints its text, or exits with 6. (CONTROL: they run one after the other.)"""

from concurrent.futures import ThreadPoolExecutor

from apps import app, resident, send
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish

NAMES = ("ben", "cy")
region(gateway("quay", 0))
start_node("quay", 0, within_s=60)
ana = resident("ana", "quay")
for name in NAMES:
    app("ana", "add", resident(name, "quay"))
missed = 0
for number in range(20):
    text = f"Road {number} is open"
    assert all(send(name, ana, text, "saved") for name in NAMES)
    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        runs = list(pool.map(lambda name: app("ana", "list", name, must=False), NAMES))
    missed += sum(run.returncode != 6 and text not in run.stdout for run in runs)
finish(not missed, "each prints its text", f"{missed} of 40 lack it, and don't exit with 6")
