"""Ana restores one backup for the third time, on a laptop that stays open at home. She then restores it on another at the hill, and runs `list`. Each reaches only its own
gateway, and all clocks and links are sound. Right: the earlier steps back, and Ben's text goes to the later. (CONTROL: the earlier is her second restore.)"""

import subprocess
import time

from apps import app, lines, resident, send
from desks import attach
from nodes import node
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, kill

PASSPHRASE = "four words at least\n"
AT_HILL = 4242
RULES = f"""table ip t {{
chain c {{
type filter hook output priority 0
meta skgid {AT_HILL} tcp dport {BASE + 1} reject with tcp reset
meta skgid 0 tcp dport {BASE + 4} tcp flags syn reject with tcp reset
}}
}}
"""

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
node("hall"), node("hill")
ana, _ = resident("ana", "hall"), resident("ben", "hall")
running, earlier = attach("ana", 0), "ana"
app("ana", "backup", "backup", input=PASSPHRASE)
for i in range(2 if CONTROL else 3):
    kill(running)
    earlier = f"laptop{i}"
    app(earlier, "restore", "backup", input=PASSPHRASE)
    running = attach(earlier, 1)
    time.sleep(4)
app("later", "restore", "backup", input=PASSPHRASE, group=AT_HILL)
app("later", "list", group=AT_HILL)
time.sleep(15)
send("ben", ana, "Where are you?", "saved")
time.sleep(3)
pace = lines(earlier, "status")[0]["network"]["pace"]
has_text = [
    who
    for who in (earlier, "later")
    for talk in lines(who, "list", group=AT_HILL)
    for line in lines(who, "list", talk["key"], group=AT_HILL)
    if line.get("text")
]
finish(has_text == ["later"], "the later device has Ben's text", f"{has_text} has it; the earlier is {pace}")
