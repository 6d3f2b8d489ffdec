"""A prepared phone has stored the app. The county uploads the same site again, and the upload stops just after it has emptied the worker's versioned copy.
It tries again, and that upload stops at the next file, service.js. Only one file is ever empty, and the phone opens the app once each time.
Right: with no internet the app still opens. (CONTROL: the phone also opens the app twice in between, while the site is whole.)"""

import glob
import time

from phones import prepare_at_quay
from rig import CONTROL, finish

phone = prepare_at_quay()


assert phone.outlasts_cut_upload(*glob.glob("www/service-*.js")), phone.words()
if CONTROL:
    for _ in range(2):
        assert phone.reopen(), phone.words()
        time.sleep(5)
has_opened = phone.outlasts_cut_upload("www/service.js")
finish(has_opened, "the app opens with no internet", f"the phone shows {phone.words()[:200]!r}")
