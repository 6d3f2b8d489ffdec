"""Ana lives at the quay, and her prepared phone is opened with its storage full, so it uses a temporary identity. The plan's first gateway is the isle, 30 km off.
She calls. Right: the quay's desk gets the call, as from the quay. Needs unshare. (CONTROL: the storage is not filled.)"""

import json
import os
import time

import isolated  # noqa: F401
from apps import lines, page
from desks import appoint_desks
from nodes import node
from phones import SITE, Prepared, call_for_help, fill_disk, mount_disk
from regions import gateway, link, region
from rig import CONTROL, finish, until

DESKS = {"maria": "quay", "tom": "isle"}


def calls() -> list[tuple[str, str]]:
    return [(desk, line["call"]["gateway"]) for desk in DESKS for line in lines(desk, "calls")]


mount_disk()
# As for an app on the Home Screen, the browser never evicts this site's data.
os.makedirs("device/phone/Default")
settings = {"exceptions": {"durable_storage": {SITE[:-1] + ",*": {"setting": 1}}}}
open("device/phone/Default/Preferences", "w").write(json.dumps({"profile": {"content_settings": settings}}))
region(gateway("isle", 1, x_km=30), gateway("quay", 0), link("isle", "quay"))
appoint_desks(DESKS)
node("isle"), node("quay")
phone = Prepared("Ana", "quay")
assert phone.reopen(), phone.words()
page("maria", 0), page("tom", 1)
time.sleep(8)
phone.quit()
if not CONTROL:
    # With 100 KB the store often opens, and with 30 KB localStorage does.
    fill_disk(8_000)
phone.launch()
assert until(lambda: " · at " in phone.words(), 90), phone.words()
time.sleep(5)
call_for_help(phone, "The roof is off")
assert until(calls, 30), phone.words()
finish(
    calls() == [("maria", "quay")] and "Ana · at quay" in phone.words(),
    "Maria has the call, from the quay, and the phone knows Ana's name",
    f"{calls()}; the identity is temporary: {'temporary identity' in phone.words()}",
)
