"""A resident's clock is 55 minutes and 30 s fast, and their gateway's is right. An alert that lasts 56 minutes is "expired" on their device after half a minute.
Right: it is not called expired. (Control: their clock is right.)"""

from apps import app, lines, page, resident, take_plan
from clocks import wrong_clock
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0))
harbor("region", "alerter", "cove.toml", "County", resident("desk", "hall")), sign()
take_plan("desk")
resident("ana", "hall")
start_node("hall", 0, within_s=10)
page("ana", 0, env=wrong_clock("+0" if CONTROL else "+3330"))
app("desk", "alert", "send", "Stay indoors", "--hours", 56 / 60)


def state():
    return [alert["state"] for alert in lines("ana", "alert", "list")]


assert until(state, 10)
first = state()
until(lambda: state() == ["expired"], 60)
finish(
    state() != ["expired"],
    "current or unsure",
    f"it was {first}, and within a minute of its issue is {state()}",
)
