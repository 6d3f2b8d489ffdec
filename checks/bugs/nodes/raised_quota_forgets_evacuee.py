"""Quay and School, its heir, start with tiny stores. The operator raises both to 64 MiB, as the manual allows with no restart. A dozen residents attach at each.
Ben of Quay shelters at Hill, which only the radio reaches, and a text finds him there. Quay and School are restarted, and Cy writes to him.
Right: Ben gets that too. (CONTROL: they are also restarted just after the new plan.)"""

import signal
import time

from apart import at, counts, open_at, site, start, wifi
from apps import resident
from listings import received
from radios import Air
from regions import channel, link, modem, region, sign
from rig import BASE, CONTROL, finish, stop, until

air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(
    site("quay", 0, storage_mib=0.02),
    tnc,
    site("hill", 1),
    tnc,
    site("school", 2, storage_mib=0.02, x_km=-0.1),
    link("quay", "school"),
    channel("quay", "hill"),
)
quay, school = start("quay", 0), start("school", 2)
text = open("cove.toml").read()
open("cove.toml", "w").write(text.replace("storage_mib = 0.02", "storage_mib = 64"))
sign()
config = open("cove/nodes/quay/node.toml").read()
open("cove/nodes/quay/node.toml", "w").write(config.replace("127.0.0.1:4557", wifi(0)))
quay.send_signal(signal.SIGHUP)
assert until(lambda: all(counts(i)["store"]["quota_bytes"] == 64 << 20 for i in (0, 2)), 60)
if CONTROL:
    stop(quay, school)
    quay, school = start("quay", 0), start("school", 2)
start("hill", 1)
cards = {who: resident(who, "quay") for who in ["ana", "cy", *(f"r{n}" for n in range(10))]}
for who in cards:
    at(0, who, "status")
for n in range(11):
    resident(f"s{n}", "school"), at(2, f"s{n}", "status")
ben = resident("ben", "quay")
open_at(1, "ben")
at(0, "ana", "send", "--to", ben, "--until", "delivered", "--timeout-s", 120, "Where are you?")
time.sleep(10)
stop(quay, school), start("quay", 0), start("school", 2)
at(0, "cy", "send", "--to", ben, "Your mother has fallen")
is_shown = until(lambda: time.sleep(2) or received("ben", cards["cy"]), 180)
finish(
    is_shown,
    "Ben gets Cy's text within 180 s",
    f"shown={bool(is_shown)}; Quay has {counts(0)['in_mailboxes']} in mailboxes",
)
