"""Ben's phone is stolen, and he makes a new identity. Ana takes his new card in place of the old. She then writes to her group.
The thief reads it, Ben doesn't, and her app says that it was delivered to "ben".
Right: the old key gets no copy, or her app tells her in the group that this is an old key. (CONTROL: she also swaps the keys in the group.)"""

import json

from apps import app, lines, page, send
from browser import Browser
from listings import texts
from rig import CONTROL, finish, until
from villages import know, one_gateway

_, cards = one_gateway("ana", "ben", "cai")
know("ana", cards, "ben", "cai")
page("ana", 0), page("ben", 1), page("cai", 2)
app("ana", "group", "make", "street", "ben", "cai")
assert send("ana", "street", "Hello", "delivered", 60)
app("new", "--region", "cove/region.plan", "init", "ben", "quay")
CONTROL and app("ana", "group", "remove", "street", "ben")
app("ana", "add", app("new", "card").stdout.strip(), "--replace")
CONTROL and app("ana", "group", "add", "street", "ben")
page("new", 3)
done = app("ana", "send", "--to", "street", "--until", "delivered", "The house is empty", must=False)
copies = [
    (it["to"]["name"], it["state"])
    for line in done.stdout.splitlines()
    for it in json.loads(line)["group"]["copies"]
]
screen = Browser("ana")
screen.open_chat()
assert until(lambda: "Hello" in screen.words(), 30)
chat = screen.js("document.getElementById('chat').innerText")
is_told = "key" in (chat + done.stderr).lower() or any(
    it["state"] == "key_changed" for it in lines("ana", "list", "street")
)
readers = [who for who in ["ben", "new"] if "The house is empty" in texts(who, "street")]
finish(
    "ben" not in readers or is_told,
    "no copy for the replaced key, or a word about it in the group",
    f"old key reads it: {'ben' in readers}, new key: {'new' in readers}, and her app says {copies}",
)
