"""A prepared phone has stored the app. The county clears its folder and uploads the same site again, in order of name. That one upload stops just after it has
made the worker's versioned copy, so service.js is not there yet. The phone opens the app. Right: with no internet it still opens. (CONTROL: the upload stops just before.)"""

import glob
import os

from phones import prepare_at_quay
from rig import CONTROL, finish

phone = prepare_at_quay()
os.remove("www/service.js")
[copy] = glob.glob("www/service-*.js")
if CONTROL:
    os.remove(copy)
finish(
    phone.outlasts_cut_upload(*glob.glob(copy)),
    "the app opens with no internet",
    f"the phone shows {phone.words()[:200]!r}",
)
