"""A prepared phone has stored the app. The county uploads its site again, and the upload stops just after it has emptied
one of the service worker's files, as when the host's disk is full. The phone opens the app once meanwhile. That happens to each such file in turn,
and then to every file of a new version. Right: with no internet the app still opens. (CONTROL: the uploads stop after they have emptied main.js.)"""

import glob

from phones import prepare_at_quay
from rig import CONTROL, finish, harbor

phone = prepare_at_quay()


def outlasts_cut_upload(*names):
    return phone.outlasts_cut_upload(*(["www/main.js"] if CONTROL else names))


has_opened = all(outlasts_cut_upload(name) for name in sorted(glob.glob("www/service*.js"), reverse=True))
if has_opened:
    assert phone.reopen() and phone.reopen(), phone.words()
    text = open("cove.toml").read()
    open("cove.toml", "w").write(text.replace("x_km = 0", "x_km = 0.5"))
    first = open("www/service.js").read()
    harbor("region", "sign", "cove.toml", "cove"), harbor("site", "cove/region.plan", "www")
    assert open("www/service.js").read() != first
    has_opened = outlasts_cut_upload(*glob.glob("www/*.js"))
finish(has_opened, "the app opens with no internet", f"the phone shows {phone.words()[:200]!r}")
