"""As `new_text_stands_above_old`, but the phone that Ana goes back to is a minute slow. Right: what she writes there are Ben's last lines, below all that she
wrote on the laptop. Needs libfaketime. (CONTROL: the phone's clock is right.)"""

import os
import time

from rig import app, finish, gateway, lines, link, node, page, region, resident, send, until, wrong_clock

PASSPHRASE = "seven green herring boxes\n"
region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall"))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben), app("ben", "add", ana)
quay = node("quay")
page("ben", 1)
assert send("ana", "ben", "Hello", "delivered", 60)
app("ana", "backup", "backup", input=PASSPHRASE)
app("laptop", "restore", "backup", input=PASSPHRASE)
written = ["Hello", "We stay at home", "Come and fetch us there"]
for text in written[1:]:
    assert send("laptop", "ben", text, "delivered", 60)
time.sleep(3)
quay.kill(), quay.wait()
node("hall")
page("ana", 0, env=wrong_clock("+0" if os.environ.get("CONTROL") else "-60"))
for text, *flags in [("We have left for the hall",), ("Do not go to the house", "--emergency")]:
    assert send("ana", "ben", text, "saved", 60, *flags)
    written.append(text)
node("quay")


def shown():
    return [it["text"] for it in lines("ben", "list", "ana") if it.get("text")]


assert until(lambda: len(shown()) == len(written), 90), shown()
finish(shown() == written, f"Ben has {written}", f"he has {shown()}")
