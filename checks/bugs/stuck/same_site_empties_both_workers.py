"""A prepared phone has stored the app. The county uploads the same site again, several files at a time, and the upload stops while both of the service worker's
files are empty. The phone opens the app once meanwhile. Right: with no internet the app still opens. (CONTROL: only main.js is empty.)"""

import glob

from phones import prepare_at_quay
from rig import CONTROL, finish

phone = prepare_at_quay()
empty = ["www/main.js"] if CONTROL else glob.glob("www/service*.js")
finish(
    phone.outlasts_cut_upload(*empty),
    "the app opens with no internet",
    f"the phone shows {phone.words()[:200]!r}",
)
