"""Ana's walk-up phone has a text from the desk, and then fills up, so her call goes from a temporary identity. She deletes her videos, and follows "Move to a
safer app": she saves the backup, erases this copy, and restores the backup on a laptop. Right: her identity and the text are on the laptop, or still on the
phone. Needs unshare. (CONTROL: the storage is not filled.)"""

import glob
import os
import time

import isolated  # noqa: F401
from apps import app, lines, send
from phones import call_for_help, fill_disk, press, walk_up
from rig import CONTROL, TMP, finish, until

quay, phone = walk_up()
assert send(
    "maria",
    card := phone.js("import('./main.js').then(it => it.status().me.card)"),
    "The key is under the mat",
    "delivered",
    30,
    "--emergency",
)
phone.js("[...document.querySelectorAll('dialog')].forEach(it => it.close())")
time.sleep(3)
if not CONTROL:
    fill_disk(20_000)
call_for_help(phone, "The roof is off")
assert until(lambda: "Shown at a desk" in phone.words(), 60), phone.words()
assert CONTROL or "temporary identity" in phone.words(), phone.words()
open("device/videos", "w").close()


os.mkdir("saved")
phone.call("Page.setDownloadBehavior", behavior="allow", downloadPath=TMP + "/saved")
phone.js("document.getElementById('settings').click()")
if press(phone, "Move to a safer app") and press(phone, "Back up"):
    phone.js(
        "document.querySelectorAll('dialog [type=password]').forEach(it => it.value = 'four words at least')"
    )
    press(phone, "Save the backup")
    if backups := until(lambda: glob.glob("saved/*.backup"), 40):
        app("laptop", "restore", backups[0], input="four words at least\n")
    if press(phone, "Erase this copy"):
        time.sleep(1)
        press(phone, "Erase this copy")
        time.sleep(5)
phone.call("Page.reload")
is_on_phone = until(lambda: "under the mat" in phone.words(), 15)
on_laptop = str(lines("laptop", "list"))
finish(
    is_on_phone or "under the mat" in on_laptop,
    "her text is on the laptop or on the phone",
    f"the laptop has her card: {app('laptop', 'card', must=False).stdout.strip() == card}, and her text: {'under the mat' in on_laptop}; the phone says {phone.words()[:200]!r}",
)
