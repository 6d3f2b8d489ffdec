"""Bay and Vale both border Hill, and sign a treaty with each other, which needs no border. Bay's operator then restores a backup from before that,
signs and publishes.
Right: that plan is refused as one from a folder that is behind, and Ana in Bay can still write to Val in Vale. (CONTROL: the backup is from after it.)"""

import shutil
import time

from apps import app, resident, send
from counties import Wifi, operator, run, start, treaty
from regions import gateway, region
from rig import CONTROL, finish

for i, (name, county) in enumerate(NODES := [("quay", "bay"), ("depot", "hill"), ("mill", "vale")]):
    region(gateway(name, i), name=county)
treaty("bay", "hill", "--link", "quay", "depot"), treaty("hill", "vale", "--link", "depot", "mill")
if CONTROL:
    treaty("bay", "vale")
shutil.copytree("bay", "backup"), shutil.copy("bay.toml", "backup.toml")
if not CONTROL:
    treaty("bay", "vale")
app("ana", "--region", "bay/region.plan", "init", "ana", "quay")
app("ana", "add", resident("val", "mill", "vale"))
for i, (name, county) in enumerate(NODES):
    start(name, i, county)
Wifi("ana", 0), Wifi("val", 2), run("val")
assert send("ana", "val", "Hello", "delivered", 60)

signed = operator("backup", "sign")
published = app("ana", "--region", "backup/region.plan", "publish", must=False)
time.sleep(20)
sent = app("ana", "send", "--to", "val", "--emergency", "--until", "delivered", "Come now", must=False)
finish(
    published.returncode == 1 and sent.returncode == 0,
    "`publish` exits with 1, and her emergency is delivered",
    f"`sign` said {signed.stdout + signed.stderr}; `publish` exited with {published.returncode}; "
    f"`send` with {sent.returncode} {sent.stderr}",
)
