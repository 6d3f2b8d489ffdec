"""A new gateway starts before its disk has ever been mounted, and saves a text whose sender then leaves. The node is stopped, the disk is mounted
over its data folder, and it starts again. The text must be shown. In the control the disk is mounted in time. Needs unshare, mount and ip."""

import os

import isolated  # noqa: F401
from folders import DATA, mount_while_stopped
from regions import gateway, region

region(gateway("quay", 0))
os.mkdir(DATA)
mount_while_stopped(DATA)
