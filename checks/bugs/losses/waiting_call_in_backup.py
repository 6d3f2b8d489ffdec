"""A call that was waiting in a backup goes by itself once that is restored, and a desk that closed it days ago has it again as new.
Right: a backup's waiting messages go again only if asked, and a desk shows a call once."""

from apps import app, lines, page, resident, take_plan
from clocks import wrong_clock
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, spawn, stop, until

region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
desk = resident("desk", "hall")
harbor("region", "desk", "cove.toml", "Desk", desk), harbor("region", "sign", "cove.toml", "cove")
take_plan("desk")
ben = resident("ben", "hall")
resident("ana", "quay")
clock = wrong_clock("+0")


def back_up():
    return app("ana", "backup", "ana.backup", input="correct horse battery\n")


# No gateway is in reach yet.
app("ana", "call", "--until", "waiting", "the water is in the house")
app("ana", "send", "--to", ben, "--until", "waiting", "I have called for help")
if not CONTROL:
    back_up()
nodes = [spawn(name, "node", f"cove/nodes/{name}/node.toml", env=clock) for name in ("hall", "quay")]
page("desk", 0, env=clock)
phone = page("ana", 1)
assert until(lambda: lines("desk", "calls"), 60)
app("desk", "mark", "closed", lines("desk", "calls")[0]["id"])


def stages(who):
    return [
        line["call"]["stage"]
        for talk in lines(who, "list")
        for line in lines(who, "list", talk["key"])
        if line["call"]
    ]


assert until(lambda: stages("ana") == ["closed"], 30)
if CONTROL:
    back_up()
stop(phone)

wrong_clock("+9d")  # Ana has a new device.
app("new", "restore", "ana.backup", input="correct horse battery\n", env=clock)
page("new", 2, env=clock)
until(lambda: lines("desk", "calls"), 40)
calls = [(line["text"], line["call"]["stage"]) for line in lines("desk", "calls", "--all")]
finish(
    calls == [("the water is in the house", "closed")],
    "the desk has the one call, closed",
    f"the desk has {calls}; the text beside it in the backup is {[it['state'] for it in lines('new', 'list', ben) if it['text']]}",
)
