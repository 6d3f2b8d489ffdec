"""Only a stick joins Isle to Town, and each has a desk. Ana calls at Isle while its desk is dark, and a stick takes her call to Town. Maria there takes
it and replies. Ivan comes back to Isle's desk, and takes it too. The stick then goes to and fro three times. Each should find out that the other has the
call, and Ivan should have Maria's reply. In the control a link joins the two nodes once both have taken it."""

import time

from apart import open_ports, site, stay_at
from apps import app, lines, publish, resident, send, take_plan
from desks import attach, queue, queue_with_holders
from islands import carry, islands, start
from regions import link, sign
from rig import CONTROL, finish, harbor, until

NAMES, DESKS, REPLY = ["town", "isle"], ["maria", "ivan"], "A boat is coming"
islands(site("town", 0), site("isle", 1, x_km=50))
for name, home in zip(DESKS, NAMES, strict=False):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign("--allow-unreachable")
take_plan(*DESKS), resident("ana", "isle")
open_ports(NAMES), start(NAMES)
stay_at(0, "maria"), stay_at(1, "ana", "ivan")


def take(who):
    assert until(lambda: queue(who), 30)
    call = lines(who, "calls")[0]
    app(who, "mark", "taken", call["id"])
    return call["contact"]


def texts(who):
    return [line["text"] for talk in lines(who, "list") for line in lines(who, "list", talk["key"])]


attach("maria", 0), attach("ana", 1)
app("ana", "call", "The roof is off", "--until", "saved")
time.sleep(35)
carry("isle", "town")
assert send("maria", take("maria"), REPLY, "saved")
attach("ivan", 2), take("ivan")

if CONTROL:
    open("cove.toml", "a").write(link("town", "isle"))
    sign(), publish("maria"), publish("ivan")
for _ in range(3):
    time.sleep(20), carry("town", "isle", "--all"), time.sleep(10), carry("isle", "town", "--all")
assert REPLY in texts("ana")
finish(
    until(
        lambda: REPLY in texts("ivan") and all(len(queue_with_holders(who)[0][2]) == 2 for who in DESKS), 30
    ),
    "both desks show both holders, and Ivan has the reply",
    f"Maria has {queue_with_holders('maria')}, and Ivan has {queue_with_holders('ivan')} and {texts('ivan')}",
)
