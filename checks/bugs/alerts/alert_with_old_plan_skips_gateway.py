"""While the alerter's app is closed, the operator adds a shelter's gateway 1 km from the hall, and every node has that plan.
The alerter runs `alert send --near hall --km 3`, which exits with 0. People at the shelter are told "Not for your area", with no siren.
Right: they are warned, or the command fails. (CONTROL: the alerter's app had that plan.)"""

from apps import app, lines, page, resident, take_plan
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0), gateway("hill", 1, x_km=20), link("hall", "hill"))
harbor("region", "alerter", "cove.toml", "County", resident("county", "hall")), sign()
take_plan("county")
open("cove.toml", "a").write("\n" + gateway("shelter", 2, x_km=1) + link("hall", "shelter"))
harbor("region", "keys", "cove.toml", "cove"), sign()
if CONTROL:
    take_plan("county")
resident("ana", "shelter")
node("hall"), node("hill"), node("shelter")
assert until(lambda: all(map(node_status, range(3))), 30)
page("ana", 0)
done = app(
    "county", "alert", "send", "Gas leak at the hall, leave now", "--near", "hall", "--km", 3, must=False
)


def seen():
    return [(alert["nodes"], alert["is_here"]) for alert in lines("ana", "alert", "list")]


warned = done.returncode == 0 and until(lambda: any(is_here for _, is_here in seen()), 40)
finish(
    warned or done.returncode != 0,
    "Ana, 1 km from the hall, is warned",
    f"the command exits {done.returncode}, and her (area, is_here) are {seen()}",
)
