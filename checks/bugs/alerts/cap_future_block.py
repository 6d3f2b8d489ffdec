"""An Alert has two blocks: one for the north that is effective now, and "Leave now" for the south, which is effective only in 12 hours.
The south must not be told to leave yet, or the file must be refused. In the control, the file has only the south block."""

import time

from apps import page
from office import at, box, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish

two_shores()
start_shores(within_s=30)
page("nia", 1), page("sam", 2)
south = placed_info("Leave now", "South shore", box(43.9, 44.1), 900, f"<effective>{at(720)}</effective>")
done = cap(
    "tide-1",
    -1,
    "Alert",
    [],
    *([] if CONTROL else [placed_info("Flood watch", "North shore", box(44.2, 44.4))]),
    south,
)
time.sleep(4)
finish(
    not headlines("sam"),
    "the south has no siren 12 hours early",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; south has {headlines('sam')}",
)
