"""Ana has 210 conversations, and pipes `list` into a slow reader. Meanwhile Ben, whose conversation was the last, writes to her.
Right: each conversation is printed once. (CONTROL: Ben writes afterwards.)"""

import json
import shutil
import subprocess

from apps import app, lines, page, resident, send
from nodes import start_node
from regions import gateway, region
from rig import CHILDREN, CONTROL, HARBOR, finish

region(gateway("quay", 0))
start_node("quay", 0, within_s=60)
ana, ben = resident("ana", "quay"), resident("ben", "quay")
page("ana", 0)
app("ana", "add", ben, "--name", "Ben")
for number in range(209):
    app("ana", "add", resident(f"n{number}", "quay"))
    shutil.rmtree(f"n{number}")
assert lines("ana", "list")[-1]["name"] == "Ben"
CHILDREN.append(
    listing := subprocess.Popen([HARBOR, "app", "--folder", "ana", "list"], stdout=subprocess.PIPE, bufsize=0)
)
printed = listing.stdout.read(1)
assert CONTROL or send("ben", ana, "The roof is off", "delivered", 30, "--emergency")
names = [json.loads(line)["name"] for line in (printed + listing.stdout.read()).splitlines()]
finish(
    len(set(names)) == len(names) == 210,
    "210 conversations, once each",
    f"exit code {listing.wait()}, {len(names)} lines, {len(set(names))} conversations, Ben among them: {'Ben' in names}",
)
