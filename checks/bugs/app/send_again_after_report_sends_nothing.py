"""Ana's backup has a text that expired. She then pressed Send again, and was restored. The copy expires too, and her app says so. She presses Send again on the text.
Right: Ben gets it. Nothing is sent, and the button goes. (CONTROL: she had not pressed it before the restore.) Needs libfaketime."""

import time

from apps import PASSPHRASE, app, lines, page, send
from clocks import later_clocks
from commands import try_press
from listings import all_texts
from rig import CONTROL, finish, spawn, stop, until
from villages import know, one_gateway

TEXT = "Bring insulin"
env = later_clocks(0)
quay, cards = one_gateway("ana", "ben")
stop(quay), spawn("quay", "node", "cove/nodes/quay/node.toml", env=env)
know("ana", cards, "ben"), know("ben", cards, "ana")


def reopen(who, running, hours, i):
    stop(running), later_clocks(hours), time.sleep(4)
    running = page(who, i, env=env)
    time.sleep(5)
    return running


def line(who):
    return next(it for it in lines(who, "list", "ben") if it["text"] == TEXT)


ana = page("ana", 0, env=env)
assert send("ana", "ben", TEXT, "saved")
ana = reopen("ana", ana, 74, 1)
assert until(lambda: line("ana")["state"] == "expired", 30)
app("ana", "backup", "ana.backup", input=PASSPHRASE)
CONTROL or try_press("ana", do="send_again", message=line("ana")["id"])["answer"]
time.sleep(3), stop(ana)
app("new", "restore", "ana.backup", input=PASSPHRASE)
new = page("new", 2, env=env)
time.sleep(5)
reopen("new", new, 148, 3)
try_press("new", do="send_again", message=line("new")["id"])["answer"]
page("ben", 4, env=env)
finish(
    until(lambda: time.sleep(1) or TEXT in all_texts("ben"), 20),
    "Ben has the text",
    f"he has {all_texts('ben')}, and she has {[(it['text'], it['state'], it['is_resent']) for it in lines('new', 'list', 'ben')]}",
)
