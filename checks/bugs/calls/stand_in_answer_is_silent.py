"""Ana has had a few texts on her walk-up phone, which then fills up. She calls from its temporary identity, goes back to the list, and the desk answers.
Right: the answer makes a sound. Needs unshare. (CONTROL: the storage is not filled.)"""

import time

import isolated  # noqa: F401
from apps import lines, send
from phones import call_for_help, fill_disk, walk_up
from rig import CONTROL, finish, until

quay, phone = walk_up()
ana = phone.js("import('./main.js').then(it => it.status().me.card)")
for number in range(8):
    assert send("maria", ana, f"Check {number}", "delivered", 30, "--emergency")
time.sleep(3)
phone.js(
    "window.tones = []; OscillatorNode = class extends OscillatorNode { start(at) { tones.push(this.type); super.start(at) } }"
)
for kind in ("mousePressed", "mouseReleased"):
    phone.call("Input.dispatchMouseEvent", type=kind, x=800, y=500, button="left", clickCount=1)
if not CONTROL:
    fill_disk(20_000)
call_for_help(phone, "The roof is off")
assert until(lambda: "Shown at a desk" in phone.words(), 60), phone.words()
assert CONTROL or "temporary identity" in phone.words(), phone.words()
time.sleep(2)
phone.js("document.getElementById('back').click(); tones.length = 0")
assert send("maria", lines("maria", "calls")[0]["contact"], "Go up to the roof now")
assert until(lambda: "Go up to the roof now" in phone.words(), 30), phone.words()
has_sounded = until(lambda: phone.js("tones.length"), 10)
finish(has_sounded, "the answer makes a sound", f"tones played: {has_sounded}")
