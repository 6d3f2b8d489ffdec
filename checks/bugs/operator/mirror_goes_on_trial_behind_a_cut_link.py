"""The link between a gateway and its mirror is down when the gateway restarts to try a release, and stays down. The mirror
hears of that trial only through other nodes, and must wait for it to end. In the control the trial is over by then."""

from proxies import Cable, move_port
from rig import BASE, stop, until
from wards import NAMES, fibers_up, found, judge_return_of, launch_all, mirror, put_ward_on_trial

found()
# Only the ward dials these two.
cables = {}
for name in "east", "west":
    planned, moved = BASE + 3 * NAMES.index(name), BASE + 15 + NAMES.index(name)
    move_port(name, planned, moved)
    cables[name] = Cable(planned, moved)
launchers = launch_all()
holder = until(mirror, 60)
stop(launchers["ward"], launchers[holder])
cables[holder].is_up = False
put_ward_on_trial()
assert until(lambda: fibers_up() == [name != holder for name in cables], 120)
judge_return_of(holder)
