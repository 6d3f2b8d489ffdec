"""An alerter's clock is a day fast for one alert, and is then put right. They cancel an earlier alert, and the command exits 0.
No resident hears of the cancellation. Right: residents see it cancelled. (Control: the clock was never wrong.)"""

from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node, node_status
from office import appoint_alerter
from regions import gateway, link, region
from rig import CONTROL, finish, until

region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
appoint_alerter("hall")
resident("ana", "quay"), resident("ben", "hall")
node("hall"), node("quay")
assert until(lambda: node_status(0) and node_status(1), 10)
page("ana", 0), page("ben", 1)
thread = lines("desk", "alert", "send", "Leave the lower town now", "--hours", 6)[0]["thread"]
app(
    "desk",
    "alert",
    "send",
    "The school is open as a shelter",
    env=wrong_clock("+0" if CONTROL else "+1d"),
)
page("desk", 2)


def state(who):
    return [alert["state"] for alert in lines(who, "alert", "list") if alert["thread"] == thread]


assert until(lambda: state("ana") == ["current"], 30)
done = app("desk", "alert", "cancel", thread, must=False)
until(lambda: state("ana") == state("ben") == ["cancelled"], 45)
finish(
    state("ana") == state("ben") == ["cancelled"],
    "the residents see it cancelled",
    f"cancel exits {done.returncode}; the alerter sees {state('desk')}, a resident at their gateway {state('ben')}, and one at the next {state('ana')}",
)
