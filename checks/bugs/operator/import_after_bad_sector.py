"""A stick has more photos for Ben than a small node has room for, so `import` says to import it again later. Before Ben collects any, a sector of the node's card goes bad under one of them.
He collects his mail between further imports, and must have all the photos once one exits with 0. In the control, nothing goes bad."""

import glob
import os

from apps import page
from nodes import start_node
from rig import CONTROL
from sticks import finish_with_all_photos, import_part_of_a_stick, import_the_rest

ana = import_part_of_a_stick()
if not CONTROL:
    with open(max(glob.glob("cove/nodes/isle/data/*.log"), key=os.path.getsize), "r+b") as log:
        log.seek(1 << 20), log.write(bytes(512))
start_node("isle", 1, within_s=30)
page("ben", 0)
done = import_the_rest()


finish_with_all_photos(ana, done)
