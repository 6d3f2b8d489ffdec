"""Bay's border with Hill is a link with a window of 20 s in each 10 minutes. Both counties are sound, and the link comes up in its window.
Right: between windows the watch raises no alarm, as for such a link inside a county. (CONTROL: Depot is Bay's own.)"""

import time

from counties import HIDDEN, Reach, operator, start, treat
from nodes import node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, harbor, until

window = f"every_s = 600\nfor_s = 20\noffset_s = {(int(time.time()) + 5) % 600}\n"
ends = time.time() + 25
if CONTROL:
    region(gateway("quay", 0), gateway("depot", 1), link("quay", "depot") + window, name="bay")
else:
    region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
    treat("bay", "hill", "--link", "quay", "depot", "--carrier", "satellite")
    text = open("bay.toml").read()
    open("bay.toml", "w").write(text.replace("[[link]]\n", "[[link]]\n" + window))
    operator("bay", "sign"), treat("hill", "bay"), treat("bay", "hill")
dish = Reach(BASE + 3)
start("quay", 0, "bay", [(BASE + 3, dish.port)]), start("depot", 1, "bay" if CONTROL else "hill")
assert until(lambda: node_status(0)["node"]["links"][0]["up"], 15)
time.sleep(ends - time.time()), dish.lead_to(None), time.sleep(30)
done = harbor("watch", "bay", f"127.0.0.1:{BASE + 1 + HIDDEN}", "--once", must=False)
finish(done.returncode == 0, "all is well", f"exit {done.returncode}: {done.stdout}")
