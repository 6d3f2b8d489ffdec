"""A gateway has one neighbour as its mirror, and names another once it has restarted to try a release. The first still has its
copies, and must wait for that trial to end. In the control the trial is over by then."""

from releases import launch
from rig import stop, until
from wards import found, judge_return_of, launch_all, mirror, put_ward_on_trial

found()
launchers = launch_all()
preferred = until(mirror, 60)
holder = "west" if preferred == "east" else "east"
stop(launchers[preferred])
assert until(lambda: mirror() == holder, 120)
stop(launchers["ward"], launchers[holder])
launch(preferred)
put_ward_on_trial()
judge_return_of(holder)
