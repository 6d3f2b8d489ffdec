"""An update waits on a prepared phone, and the app is opened twice within a second. The update reloads both tabs at once, and each tells the other to give way.
Right: one of them runs the app, in each of 8 rounds. Needs unshare. (CONTROL: the second opens 10 s after the first.)"""

import base64
import hashlib
import time

import isolated  # noqa: F401
from phones import SITE, mount_disk, prepare_at_quay
from rig import CONTROL, finish, until


def main_hash() -> str:
    return base64.b64encode(hashlib.sha256(open("www/main.js", "rb").read()).digest()).decode()


def publish() -> None:
    old = main_hash()
    open("www/main.js", "a").write(";")
    service = open("www/service.js").read().replace(old, main_hash())
    for name in (f"service-{hashlib.sha256(service.encode()).hexdigest()[:16]}.js", "service.js"):
        open("www/" + name, "w").write(service)


def open_tab() -> dict[str, str]:
    phone.session = {}
    target = phone.call("Target.createTarget", url=SITE)["targetId"]
    return {"sessionId": phone.call("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]}


def words(tab: dict[str, str]) -> str:
    phone.session = tab
    return phone.words()


mount_disk()
phone = prepare_at_quay()
for number in range(1, 9):
    publish()
    assert phone.reopen()
    assert until(lambda: phone.js("navigator.serviceWorker.getRegistration().then(it => !!it.waiting)"), 30)
    phone.call("Page.navigate", url="about:blank")
    tabs = [open_tab()]
    time.sleep(10 if CONTROL else 0.4)
    tabs.append(open_tab())
    time.sleep(12)
    said = [words(tab) for tab in tabs]
    if all("another tab" in each for each in said):
        finish(False, "one tab runs the app", f"in round {number} both say {said[0][:70]!r}")
    words(tabs[0]), phone.call("Page.navigate", url="about:blank"), words(tabs[1])
finish(True, "one tab runs the app", "one did in each round")
