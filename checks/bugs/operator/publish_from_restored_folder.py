"""The operator's laptop is restored from a backup that was made just before `spare-key`, and a stolen node is then revoked.
`publish` must either put the revocation in force, or fail."""

import shutil

from apps import app, resident
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, until

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
resident("operator", "town")


def back_up():
    return [
        shutil.copytree(it, "backup/" + it, ignore=shutil.ignore_patterns("*.sock"))
        for it in ("cove", "operator")
    ]


if not CONTROL:
    back_up()
harbor("region", "spare-key", "cove", "spare.key")
if CONTROL:
    back_up()
shutil.copytree("cove/nodes", "sites/nodes")
node("town", "sites"), node("isle", "sites")


def is_up():
    return all(it["up"] for it in node_status(0)["node"]["links"])


assert until(lambda: node_status(0) and node_status(1) and is_up(), 15)

harbor("region", "revoke", "cove.toml", "isle")
signed = harbor("region", "sign", "cove.toml", "backup/cove", must=False)
done = (
    signed.returncode
    and signed
    or app("backup/operator", "--region", "backup/cove/region.plan", "publish", must=False)
)
is_shut_out = done.returncode == 0 and until(lambda: not is_up(), 45)
watch = harbor("watch", "backup/cove", "--once", must=False)
finish(
    is_shut_out or done.returncode != 0 and not CONTROL,
    "the stolen node is refused, or a command fails",
    f"sign: {signed.stdout.split('.')[0]}; publish exits {done.returncode}: {done.stdout} the stolen node's link is up: {is_up()}; "
    f"watch exits {watch.returncode}: {watch.stdout.splitlines()[:1]}",
)
