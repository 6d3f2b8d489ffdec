"""After `--until-s`, `harbor check` says `broken` or `held` where the manual promises "an early stop".

A link opens at second 300, and each run is stopped at second 100 of 3,600. In the first story a call waits safely for
that link, and the verdict is `broken`, though the whole run keeps every promise. In the others an alert or a plan waits
for it, and the verdict is "Every promise held", with exit code 0.

The control has a text wait for the same link, and each verdict is then `unfinished`.
"""

import json

from rig import CONTROL, finish, harbor
from scenarios import link, node, scenario, step

REGION = (
    node("A", 0)
    + node("B", 40)
    + link("A", "B", "satellite", 256000, "every_s = 600\nfor_s = 60\noffset_s = 300")
)


def verdict(waiting, *options):
    text = step(2, "send", id=1, from_="ana", to="ben" if CONTROL else "amy", class_="normal", text="hello")
    story, out = waiting["do"], f"{waiting['do']}-{len(options)}"
    homes = {"ana": "A", "amy": "A", "ben": "B", "desk": "B"}
    scenario(story, REGION, homes, [text, waiting, step(3600, "end")], desks=["desk"])
    harbor("sim", story, "--out", out, *options)
    return json.loads(harbor("check", story, out, "--json", must=False).stdout)["verdict"]


stopped = {}
for waiting in (
    step(5, "call", id=2, from_="ana", text="help"),
    step(5, "alert", id=2, from_="desk", text="Go uphill"),
    step(5, "publish", from_="desk"),
):
    assert verdict(waiting) == "held"
    stopped[waiting["do"]] = verdict(waiting, "--until-s", 100)
finish(set(stopped.values()) == {"unfinished"}, "unfinished, three times", stopped)
