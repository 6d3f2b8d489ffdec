"""As `same_site_empties_both_workers`, but so many files are under way at once that the worker's spare is empty too.
Right: with no internet the app still opens. (CONTROL: the spare is whole.)"""

import glob

from phones import prepare_at_quay
from rig import CONTROL, finish

phone = prepare_at_quay()
empty = glob.glob("www/service*.js" if CONTROL else "www/*service*.js")
finish(
    phone.outlasts_cut_upload(*empty),
    "the app opens with no internet",
    f"the phone shows {phone.words()[:200]!r}",
)
