"""Bay has a treaty with Vale, which lies beyond Hill, so the two have no border. Bay's operator backs up her folder and region file,
ends that treaty, and publishes. She later restores both, signs and publishes.
Right: the node refuses that plan, as it does where the ended treaty had a border. (CONTROL: Bay and Vale have a border.)"""

import shutil
import time

from apps import app, resident, send
from counties import Wifi, operator, run, start, treat, treaty
from regions import gateway, region
from rig import CONTROL, finish

(
    region(gateway("quay", 0), name="bay"),
    region(gateway("depot", 1), name="hill"),
    region(gateway("mill", 2), name="vale"),
)
treaty("bay", "hill", "--link", "quay", "depot"), treaty("hill", "vale", "--link", "depot", "mill")
treaty("bay", "vale", *(["--link", "quay", "mill"] if CONTROL else [])), treat("bay", "hill")
shutil.copytree("bay", "backup"), shutil.copy("bay.toml", "backup.toml"), shutil.copytree("bay", "pi")
ana, val = resident("ana", "quay", "bay"), resident("val", "mill", "vale")
app("ana", "add", val), app("val", "add", ana)
start("quay", 0, "pi"), start("depot", 1, "hill"), start("mill", 2, "vale")
Wifi("ana", 0), Wifi("val", 2), run("ana"), run("val")
assert send("val", "ana", "Hello", "delivered", 60)
operator("bay", "end-treaty", "vale")
app("ana", "--region", "bay/region.plan", "publish")
time.sleep(20)
assert not send("ana", "val", "Ended", "delivered", 10)

shutil.rmtree("bay"), shutil.copytree("backup", "bay"), shutil.copy("backup.toml", "bay.toml")
signed = operator("bay", "sign")
said = app("ana", "--region", "bay/region.plan", "publish", must=False)
time.sleep(20)
is_back = send("ana", "val", "Back again", "delivered", 20)
finish(
    said.returncode == 1 and not is_back,
    "`publish` exits with 1, and the treaty stays ended",
    f"it exited with {said.returncode}, and mail to Vale is delivered={is_back}; `sign` said {signed.stdout + signed.stderr}",
)
