"""As `mounted_while_stopped`, but the gateway runs as in a sandbox, which binds its bare data folder as a mount of its own. It saves a text, is stopped, and its data disk is
mounted for the first time. The text must be shown. In the control the disk is mounted in time. Needs unshare, mount and ip."""

import isolated  # noqa: F401
from folders import mount, mount_while_stopped, move_data_from_key
from regions import gateway, region

region(gateway("quay", 0))
data = move_data_from_key()
mount("--bind", data, data)
mount_while_stopped(data)
