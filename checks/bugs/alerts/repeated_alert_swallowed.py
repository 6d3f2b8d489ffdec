"""An alerter's clock is a day ahead during one drill, and is then put right. They issue a short warning, and 70 s later, when it
has expired, the same warning again. In the control, the clock was right all along.
Needs libfaketime, unshare and ip."""

import time

import isolated  # noqa: F401
from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, harbor, until

region(gateway("quay", 0))
harbor("region", "alerter", "cove.toml", "County", resident("county", "quay"))
harbor("region", "sign", "cove.toml", "cove")
app("county", "--region", "cove/region.plan", "card"), resident("ana", "quay")
node("quay"), page("ana", 0)
app(
    "county",
    "alert",
    "send",
    "--test",
    "--hours",
    0.002,
    "Drill",
    env=wrong_clock("+0" if CONTROL else "+1d"),
)
page("county", 1)


def warn():
    return app("county", "alert", "send", "--hours", 0.01, "Take cover now", must=False).returncode


def current():
    return [
        alert
        for alert in lines("ana", "alert", "list")
        if alert["state"] == "current" and not alert["is_test"]
    ]


assert warn() == 0 and until(current, 10)
time.sleep(70)
assert not current()
code = warn()
finish(
    until(current, 15),
    "the resident is warned again",
    f"the command exits with {code}, and the resident has {len(current())} current alerts",
)
