"""Ana's walk-up phone fills up, but for 100 kB, and she sends Ben a text. She then frees the space and reloads, as the page asks. Right: Ben has the text,
or it is still on her phone, as a message or a draft. Needs unshare. (CONTROL: the storage is not filled.)"""

import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from phones import fill_disk, walk_up
from rig import CONTROL, finish, until

quay, phone = walk_up()
ben = resident("ben", "quay")
page("ben", 1)
ana = phone.js("import('./main.js').then(it => it.status().me.card)")
app("ben", "add", ana, "--name", "Ana")
app("ben", "agree", "Ana")
assert until(lambda: send("ben", "Ana", "Do you need anything?"), 30)
phone.open_chat()
assert until(
    lambda: phone.js(
        "(it => it && !it.ariaDisabled && (it.click(), true))(document.querySelector('#prompt .primary'))"
    ),
    30,
), phone.words()
assert until(lambda: "Do you need anything?" in phone.words(), 30), phone.words()
time.sleep(5)
if not CONTROL:
    fill_disk(100_000)
phone.fill_in("#draft", "Bring my insulin")
has_come = until(lambda: "insulin" in str(lines("ben", "list", "Ana")), 25)
said = phone.words()
open("device/videos", "w").close()
phone.call("Page.reload")
assert until(lambda: "Ana · at quay" in phone.words(), 60), phone.words()
phone.open_chat()
assert until(lambda: "Do you need anything?" in phone.words(), 30), phone.words()
is_kept = until(lambda: "insulin" in phone.words() + phone.js("document.getElementById('draft').value"), 10)
finish(
    has_come or is_kept,
    "Ben has the text, or the phone has",
    f"Ben: {has_come}, the phone: {is_kept}; it said {said!r}",
)
