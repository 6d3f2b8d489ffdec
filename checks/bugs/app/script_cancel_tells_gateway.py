"""With no app running, Ana sends Ben a text by command, and cancels it by command. He then opens his app.
Right: he doesn't get it. (CONTROL: she runs `list` before he does.)"""

from apps import app, friends, lines
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0))
friends("quay", "quay")
start_node("quay", 0, 60)
app("ana", "cancel", lines("ana", "send", "--to", "ben", "Come to the house")[0]["id"])
if CONTROL:
    app("ana", "list")
texts = [it["text"] for it in lines("ben", "list", "ana")]
finish(not texts, "Ben has nothing", f"he has {texts}")
