"""As `mounted_while_stopped`, but the gateway's key is on another disk than its bare data folder. It saves a text, is stopped, and its data disk is mounted for the
first time. The text must be shown. In the control the disk is mounted in time. Needs unshare, mount and ip."""

import os

import isolated  # noqa: F401
from folders import ETC, mount, mount_while_stopped, move_data_from_key
from regions import gateway, region
from rig import TMP

os.environ["XDG_STATE_HOME"] = TMP + "/state"
region(gateway("quay", 0))
data = move_data_from_key()
mount("--bind", ETC, ETC)
mount_while_stopped(data)
