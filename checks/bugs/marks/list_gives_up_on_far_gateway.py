"""Ben reaches his gateway over a link with 0.7 s of delay each way, on which `follow` gets its mail. A text waits for him, and his app is closed.
`list` must collect it, or else not exit with 0. (CONTROL: the delay is 0.1 s.)"""

from apps import app, friends, lines
from nodes import node
from proxies import FarWifi
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0))
wifi = FarWifi()
ana, ben = friends("quay", "quay")
node("quay")
app("ana", "send", "--to", "ben", "The road is closed")
wifi.delay_s = 0.1 if CONTROL else 0.7
runs = [app("ben", "list", "ana", must=False) for _ in range(4)]
followed = lines("ben", "follow", "--after", 0, "--count", 1, "--timeout-s", 60)
assert followed, "the link must work"
finish(
    runs[0].returncode != 0 or "road" in runs[0].stdout,
    "`list` prints the text, or fails",
    f"four runs give {[(it.returncode, it.stdout[:20], it.stderr) for it in runs]}, and `follow` then prints the text",
)
