"""An island's radio is out for under five minutes, in which an alert is issued. Once it is back texts cross at once, but the alert does not.
Right: the alert comes within a minute of the first text. (Control: the island's node restarts as its radio comes back.)"""

import time

from apart import keep_apart
from apps import app, lines, page, resident, send, take_plan
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, modem, region, sign
from rig import BASE, CONTROL, finish, harbor, stop, until

air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(gateway("hall", 0), tnc, gateway("isle", 1), tnc, channel("hall", "isle"))
desk = resident("desk", "hall")
harbor("region", "alerter", "cove.toml", "County", desk), sign()
take_plan("desk")
resident("ana", "isle")
# Or her app would leave a gateway that finds itself cut off for the one beyond the radio.
keep_apart(hall=["desk"], isle=["ana"])
node("hall")
assert until(lambda: air.modems, 10)
isle = node("isle")
assert until(lambda: len(air.modems) == 2 and node_status(1), 10)
page("desk", 0), page("ana", 1)
assert send("ana", desk, "Only a test", "delivered", 60, "--emergency")
time.sleep(20)
carry, is_out = air.write, True
air.write = lambda fd, frame: None if is_out and frame[:1] == b"\0" else carry(fd, frame)
app("desk", "alert", "send", "Leave the lower town now")
time.sleep(280)
assert not lines("ana", "alert", "list")
is_out = False
if CONTROL:
    stop(isle), node("isle")
start = time.monotonic()
assert send("ana", desk, "Is there any news?", "delivered", 60, "--emergency")
text_s = time.monotonic() - start
got = until(lambda: lines("ana", "alert", "list"), 60)
finish(
    bool(got),
    "the alert comes",
    f"a text and its receipt took {text_s:.0f} s; after {time.monotonic() - start:.0f} s the resident has {len(got)} alerts",
)
