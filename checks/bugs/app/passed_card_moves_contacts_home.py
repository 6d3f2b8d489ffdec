"""Ana has verified Ben. Eve, a stranger, passes her a card with Ben's key and another home. Her app says that she has this card already,
and she presses Add. Nothing of hers reaches him after that, nor do her receipts.
Right: her texts still reach Ben. (CONTROL: the card is his own.)"""

import time

from apps import app, lines, page, resident, send
from browser import Browser
from cards import with_home
from listings import texts
from nodes import start_node
from regions import gateway, link, region
from rig import CONTROL, finish, until

region(gateway("quay", 0), gateway("hill", 1), gateway("mill", 2), link("quay", "hill"), link("quay", "mill"))
ana, ben, _ = resident("ana", "quay"), resident("ben", "hill"), resident("eve", "quay")
app("ana", "add", ben), app("ben", "add", ana), app("ana", "trust", "ben", "verified")
[start_node(name, i, 60) for i, name in enumerate(["quay", "hill", "mill"])]
page("ana", 0), page("ben", 1)
assert send("ana", "ben", "one", "delivered", 60) and send("ben", "ana", "two", "delivered", 60)
card = ben if CONTROL else with_home(ben, 2)
app("eve", "send", "--to", ana, "--card", card, "--until", "delivered")
screen = Browser("ana")
screen.open_chat()
if until(lambda: "Add this card" in screen.words(), 30):
    screen.js(
        "[...document.querySelectorAll('button')].find(it => it.textContent === 'Add this card').click()"
    )
    if until(lambda: "You have this card already, as" in screen.words(), 30):
        screen.js("document.querySelector('dialog form').requestSubmit()"), time.sleep(3)
sent = [
    send("ana", "ben", "three", "delivered", 60),
    send("ben", "ana", "four", "delivered", 30),
    send("ana", "ben", "five", "delivered", 30),
]
trust = next(it["trust"] for it in lines("ana", "list") if it["name"] == "ben")
finish(
    all(sent),
    "texts and receipts still pass",
    f"delivered: {sent}; Ben is {trust}, and has {texts('ben', 'ana')}",
)
