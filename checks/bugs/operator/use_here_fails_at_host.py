"""Ana of Bay shelters in Hill, which has a treaty with Bay. She copies her app's folder to a borrowed laptop, and uses it there for a while,
so her own steps back. She gives the other back, and runs `use-here` on her own. Right: she has a gateway again, and gets Ben's text, at the
latest after a restart. (CONTROL: all this happens at home.)"""

import subprocess

from apps import app, resident, send
from commands import status
from counties import Wifi, run, start, treaty
from listings import texts
from regions import gateway, region
from rig import CONTROL, finish, stop, until

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
treaty("bay", "hill", "--link", "quay", "depot")
ana, ben = resident("ana", "quay", "bay"), resident("ben", "quay", "bay")
app("ana", "add", ben), app("ben", "add", ana)
start("quay", 0, "bay"), start("depot", 1, "hill")
Wifi("ana", 0 if CONTROL else 1), Wifi("ben", 0), run("ben")
own = run("ana")
assert send("ben", "ana", "Are you there?", "delivered", 60)
stop(own)
subprocess.run(["cp", "-a", "ana", "borrowed"], check=True)
own = run("ana")
assert until(lambda: status("ana")["gateway"], 60)
borrowed = run("borrowed")
assert until(lambda: status("ana")["network"]["pace"] == "displaced", 60)
stop(borrowed)
app("ana", "use-here")
assert send("ben", "ana", "The house is dry", "saved")


def has_it():
    return "The house is dry" in texts("ana", "ben")


if not until(has_it, 60):
    stop(own), run("ana")
finish(
    until(has_it, 60),
    "Ana gets his text",
    f"she has {texts('ana', 'ben')}, and reads: {status('ana')['network']['text']}",
)
