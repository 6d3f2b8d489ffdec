"""The operator follows `harbor run --map`, and one node's process is killed. The command then fails.
Right: the map doesn't end as a good run does: it says that the run failed and names the node, or else the run goes on and shows that node as down.
(Control: nothing is killed.) Needs chromium."""

import glob
import os
import re
import signal
import time

from regions import link
from rig import CONTROL, finish, until
from watching import open_page, start_run, text_to_ben

timeline = [text_to_ben(1, 1), text_to_ben(40, 2), {"t": 45, "do": "end"}]
run = start_run(["hall", "quay", "quarry"], link("hall", "quay") + link("hall", "quarry"), timeline)
browser = open_page("run")


def row():
    return (
        browser.js(
            "[...document.querySelectorAll('tr')].map(it => it.innerText).find(it => it.includes('quarry'))"
        )
        or ""
    )


assert until(lambda: re.search(r"\bup\b", row()), 30)


def quarrys_process():
    """Among the children of this run."""
    children = [
        int(pid)
        for path in glob.glob(f"/proc/{run.pid}/task/*/children")
        for pid in open(path).read().split()
    ]
    return next(pid for pid in children if "quarry" in open(f"/proc/{pid}/cmdline").read())


time.sleep(3)
if not CONTROL:
    os.kill(quarrys_process(), signal.SIGKILL)
run.wait(120), time.sleep(2)
words, state = browser.words(), " ".join(row().split())
is_up, says_failed = (
    bool(re.search(r"\bup\b", state)),
    bool(re.search(r"fail|crash|died|killed|error|ended early", words, re.I)),
)
finish(
    is_up == bool(CONTROL) and says_failed >= bool(run.returncode),
    "the map says how the run and the node ended",
    f"the command exits {run.returncode}; the node's row is {state!r}; the page begins {words[:120]!r}",
)
