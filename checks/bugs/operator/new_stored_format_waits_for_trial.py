"""Two releases are each told that the program before them reads no record of mail. The first gets none in its trial, and saves a
text after it. The second is given a text on trial, so it fails, and the old program saves that. In the control they are not told."""

from pathlib import Path

from apps import friends, send
from regions import gateway
from releases import keyed_region, launch, release, report, stage
from rig import CONTROL, finish, harbor, until

# Of the types 01, 02 and 03, it leaves only the residents'.
FORGET = "" if CONTROL else '[ -z "$HARBOR_TRIAL" ] || HARBOR_TRIAL="02${HARBOR_TRIAL#010203}"'

keyed_region(gateway("hall", 0))
launcher = launch("hall")
assert until(lambda: report(0), 120)
harbor("release", "publish", "cove", release(1, first=FORGET))
assert until(lambda: stage(0) == (1, "running"), 180), stage(0)
_, ben = friends("hall", "hall")
is_lifted = send("ana", ben, "After the trial", "saved", 60) and launcher.poll() is None

harbor("release", "publish", "cove", release(2, first=FORGET, trial_s=600))
assert until(lambda: stage(0) in [(2, "on_trial"), (2, "went_back")], 180), stage(0)
is_saved = send("ana", ben, "On trial", "saved", 150)
has_gone_back = until(lambda: stage(0) == (2, "went_back"), 0 if CONTROL else 30)
is_stopped = CONTROL or has_gone_back and "must wait for the end of the trial" in Path("hall.log").read_text()
finish(
    is_lifted and is_saved and is_stopped,
    "a new type of record is written only after the trial",
    f"lifted={is_lifted}, saved={is_saved}, stopped={is_stopped}",
)
