"""A gateway's folder is backed up while it runs and is idle, as a nightly job would. It then saves Cai's text, and is stopped. The backup is copied over its
folder. Both texts must be shown, though their senders have left. In the control the gateway is stopped for the backup."""

from folders import restore_live_backup

restore_live_backup(is_killed=False)
