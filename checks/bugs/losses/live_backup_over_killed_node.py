"""As `live_backup_cuts_later_mail`, but the gateway is killed, and not started again before the backup is copied over its folder. Both texts must be shown.
In the control the gateway is stopped for the backup."""

from folders import restore_live_backup

restore_live_backup(is_killed=True)
