"""Ana and Zoe share a home and, by chance, a hint. Zoe is at home, and Ana was last at shed, which has just lost its power. Their home takes custody
of a text for Ana, and the sender's gateway then goes off too. Ana comes home a minute later, and should get it. In the control Zoe's hint is another."""

import time

from apps import app, lines, page, resident, send
from nodes import node, node_counts
from regions import gateway, link, region
from rig import finish, kill, stop, until
from twins import make_twins

region(gateway("quay", 0), gateway("shed", 1), gateway("hill", 2), link("quay", "shed"), link("quay", "hill"))
make_twins()
ana, ben = app("ana", "card").stdout.strip(), resident("ben", "hill")
app("ana", "add", ben), app("ben", "add", ana)


shed, phone = node("shed"), page("ana", 0)
assert until(lambda: node_counts(1).get("attached_apps"), 60)
stop(phone)
quay, hill = node("quay"), node("hill")
assert until(
    lambda: node_counts(0).get("reachable_nodes") == 3 and node_counts(2).get("reachable_nodes") == 3, 30
)
page("zoe", 1)
phone = page("ben", 2)
assert until(lambda: node_counts(0)["attached_apps"] and node_counts(2)["attached_apps"], 30)
time.sleep(10)
kill(shed)
assert send("ben", ana, "We are at the school", "saved")
assert until(lambda: node_counts(2)["kept_for_repair"] == 1, 20), "quay never took custody"
stop(phone), kill(hill)
time.sleep(2)
before = node_counts(0)["store"]["bundles"]
time.sleep(50)
after = node_counts(0)["store"]["bundles"]
node("shed"), page("ana", 0)
is_shown = until(
    lambda: any(m["text"] == "We are at the school" for m in lines("ana", "list", ben)) or time.sleep(1), 90
)
finish(
    is_shown,
    "the saved text, of which her home took custody, is shown within 90 s of her return",
    f"shown={bool(is_shown)}; quay held {before} bundles, and {after} after 50 s; it counts {node_counts(0)['counts']}, and drops {node_counts(0)['drops']}",
)
