"""A prepared phone's browser is closed, and its storage fills up, but for 100 kB. Ana then opens the app, to call for help.
Right: it starts. Needs unshare. (CONTROL: the storage is not filled.)"""

import json
import os
import time

import isolated  # noqa: F401
from phones import SITE, fill_disk, mount_disk, prepare_at_quay
from rig import CONTROL, finish, until

mount_disk()
# As for an app on the Home Screen, the browser never evicts this site's data.
os.makedirs("device/phone/Default")
settings = {"exceptions": {"durable_storage": {SITE[:-1] + ",*": {"setting": 1}}}}
open("device/phone/Default/Preferences", "w").write(json.dumps({"profile": {"content_settings": settings}}))
phone = prepare_at_quay()
time.sleep(8)
phone.quit()
if not CONTROL:
    fill_disk(100_000)
phone.launch()
finish(
    until(lambda: " · at quay" in phone.words(), 90),
    "the app starts, and has a gateway",
    repr(phone.words()[:200]),
)
