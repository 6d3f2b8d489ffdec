"""As `live_backup_over_killed_node`, but the backup is of the node's whole folder, so it has the second folder too. Both texts must be shown.
In the control the gateway is stopped for the backup."""

from folders import ETC, restore_live_backup

restore_live_backup(is_killed=True, folder=ETC)
