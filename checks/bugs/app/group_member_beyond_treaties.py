"""Hill has treaties with Bay and with Moor, which have none with each other. Ben in Hill makes a group with Ana in Bay and Cai in
Moor. Ana writes to it. Her app knows no such county as Cai's, and refuses his card for that reason, but it calls his copy "saved",
and says that messages arrive in seconds. Right: Cai gets the text, or Ana is told that he can't. (CONTROL: Bay and Moor have a treaty.)"""

from apps import app, lines, page, resident
from browser import Browser
from counties import county, treaty
from groups import members
from listings import texts
from nodes import start_node
from rig import CONTROL, finish, until

county("bay", "quay", 0), county("hill", "depot", 1), county("moor", "mill", 2)
(
    treaty("bay", "hill", "--link", "quay", "depot"),
    treaty("moor", "hill", "--link", "mill", "depot"),
    treaty("bay", "hill"),
)
CONTROL and treaty("bay", "moor")
homes = {"ana": ("quay", "bay"), "ben": ("depot", "hill"), "cai": ("mill", "moor")}
cards = {who: resident(who, *home) for who, home in homes.items()}
for i, (who, (name, of)) in enumerate(homes.items()):
    start_node(name, i, 60, of), page(who, i)
made = app("ben", "group", "make", "cousins", cards["ana"], cards["cai"], must=False)
if "treaty" in made.stderr:
    finish(True, "a word about the missing treaty", made.stderr)
assert until(lambda: members("ana") and members("cai"), 90)
done = app("ana", "send", "--to", "cousins", "Who has room for us?", must=False)
assert until(lambda: texts("ben", "cousins"), 60)
has_it = until(lambda: texts("cai", "cousins"), 90)
copy = next(
    (
        it["state"]
        for it in lines("ana", "list", "cousins")[-1]["group"]["copies"]
        if it["to"]["name"] == "cai"
    ),
    None,
)
screen = Browser("ana")
screen.open_chat()
assert until(lambda: "Who has room" in screen.words(), 30)
chat = screen.js("document.getElementById('chat').innerText")
finish(
    has_it or copy == "refused" or "treaty" in (chat + done.stderr).lower(),
    "Cai gets it, or Ana is told that no mail reaches him",
    f"he has {has_it}, his copy is {copy}, and her page says: {chat}",
)
