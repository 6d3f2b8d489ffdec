"""Ana and Zoe share a home and, by chance, a hint. Zoe is at home, and Ana was last at shed, which has just lost its power. Their home takes custody
of a text for Ana, and the sender's gateway then goes off too. Ana comes home a minute later, and should get it. In the control Zoe's hint is another."""

import base64
import os
import time

from rig import app, finish, gateway, lines, link, node, node_status, page, region, resident, send, until

region(gateway("quay", 0), gateway("shed", 1), gateway("hill", 2), link("quay", "shed"), link("quay", "hill"))
seen = {}
for n in range(5000):  # Among 300 neighbours, two share a hint about half of the time.
    hint = base64.b32decode(resident(who := f"r{n}", "quay").split(":")[1][:8])[:2]
    if hint in seen and len(seen) > 2:
        break
    seen[hint] = who
os.rename(seen.pop(hint), "ana"), os.rename(seen.popitem()[1] if os.environ.get("CONTROL") else who, "zoe")
ana, ben = app("ana", "card").stdout.strip(), resident("ben", "hill")
app("ana", "add", ben), app("ben", "add", ana)


def counts(i):
    return (node_status(i) or {"node": {}})["node"]


shed, phone = node("shed"), page("ana", 0)
assert until(lambda: counts(1).get("attached_apps"), 60)
phone.terminate(), phone.wait()
quay, hill = node("quay"), node("hill")
assert until(lambda: counts(0).get("reachable_nodes") == 3 and counts(2).get("reachable_nodes") == 3, 30)
page("zoe", 1)
phone = page("ben", 2)
assert until(lambda: counts(0)["attached_apps"] and counts(2)["attached_apps"], 30)
time.sleep(10)
shed.kill(), shed.wait()
assert send("ben", ana, "We are at the school", "saved")
assert until(lambda: counts(2)["kept_for_repair"] == 1, 20), "quay never took custody"
phone.terminate(), phone.wait(), hill.kill(), hill.wait()
time.sleep(2)
before = counts(0)["store"]["bundles"]
time.sleep(50)
after = counts(0)["store"]["bundles"]
node("shed"), page("ana", 0)
is_shown = until(
    lambda: any(m["text"] == "We are at the school" for m in lines("ana", "list", ben)) or time.sleep(1), 90
)
finish(
    is_shown,
    "the saved text, of which her home took custody, is shown within 90 s of her return",
    f"shown={bool(is_shown)}; quay held {before} bundles, and {after} after 50 s; it counts {counts(0)['counts']}, and drops {counts(0)['drops']}",
)
