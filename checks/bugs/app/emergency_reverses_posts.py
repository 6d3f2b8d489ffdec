"""Ana and Ben are in a group. While their gateway is off, Ana posts a photo and then a text, and writes Ben an emergency. The
gateway starts again. Ben must see the photo above the text, with no word of two copies of her app, as she has only one.
(CONTROL: her last message is an ordinary text.)"""

import os
import time

from apps import app, lines, page, send
from groups import members
from listings import texts
from nodes import start_node
from rig import CONTROL, finish, stop, until
from villages import know, one_gateway

quay, cards = one_gateway("ana", "ben")
know("ana", cards, "ben"), know("ben", cards, "ana")
page("ana", 0), page("ben", 1)
app("ana", "group", "make", "street", "ben")
assert until(lambda: members("ben"), 60) and send("ana", "ben", "Hello")
stop(quay)
open("school.jpg", "wb").write(os.urandom(300_000))
app("ana", "send", "--to", "street", "--until", "waiting", "--file", "school.jpg")
assert send("ana", "street", "That is the school. Meet at the church", "waiting")
assert send("ana", "ben", "Trapped on the roof", "waiting", 20, *([] if CONTROL else ["--emergency"]))
start_node("quay", 0, 60)
assert until(lambda: len(texts("ben", "street")) == len(texts("ben", "ana")) == 2, 90)
time.sleep(3)


def shown(talk: str) -> list[str]:
    found = [it for it in lines("ben", "list", talk) if it["state"] != "list_changed"]
    return [
        "DIVIDER" if it["is_divider"] else "photo" if it["file"] else it["text"] or it["state"]
        for it in found
    ]


read = [shown("street"), shown("ana")]
wanted = [["photo", "That is the school. Meet at the church"], ["Hello", "Trapped on the roof"]]
finish(read == wanted, f"Ben reads {wanted}", f"he reads {read}")
