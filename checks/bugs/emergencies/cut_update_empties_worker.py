"""A prepared phone has stored the app. The county uploads the site with a new plan, by a tool that first deletes the files that are gone, and the upload stops
there. It tries again, and that upload stops just after it has emptied service.js. The phone opens the app after each.
Right: with no internet the app still opens. (CONTROL: the phone doesn't open the app after the first upload.)"""

import glob
import os
import shutil
import time

from phones import prepare_at_quay
from regions import sign
from rig import CONTROL, finish, harbor

phone = prepare_at_quay()


sign()
harbor("site", "cove/region.plan", "new")
[old] = glob.glob("www/service-*.js")
assert not os.path.exists(old.replace("www", "new"))
os.remove(old)
if not CONTROL:
    for _ in range(2):
        assert phone.reopen(), phone.words()
        time.sleep(3)
shutil.copytree("new", "www", dirs_exist_ok=True)
finish(
    phone.outlasts_cut_upload("www/service.js"),
    "the app opens with no internet",
    f"the phone shows {phone.words()[:200]!r}",
)
