"""Ana's walk-up phone has a text from the desk, and then fills up, but for 20 kB. She follows "Move to a safer app", before the page has said anything of a
temporary identity. The backup goes to a memory card. Right: any backup that is saved holds her identity. Needs unshare. (CONTROL: the storage is not filled.)"""

import glob
import os
import time

import isolated  # noqa: F401
from apps import app, send
from phones import fill_disk, press, walk_up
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


os.mkdir("saved")
phone.call("Page.setDownloadBehavior", behavior="allow", downloadPath=TMP + "/saved")
phone.js("document.getElementById('settings').click()")
if press(phone, "Move to a safer app") and press(phone, "Back up"):
    phone.js(
        "document.querySelectorAll('dialog [type=password]').forEach(it => it.value = 'four words at least')"
    )
    assert "temporary identity" not in phone.words()
    press(phone, "Save the backup")
    if backups := until(lambda: glob.glob("saved/*.backup"), 40):
        app("laptop", "restore", backups[0], input="four words at least\n")
restored = app("laptop", "card", must=False).stdout.strip()
finish(
    restored in ("", card),
    "her own identity is restored, or no backup is saved",
    f"her card is {card!r}, and the backup's {restored!r}; the phone says {phone.words()[-300:]!r}",
)
