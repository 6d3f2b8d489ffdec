# Copies crawled over a slow link beside a fast one

**Found by** a tester, which is a model.

**How it showed.** Two gateways had 20 Mbit/s by satellite and a backup of 64 kbit/s. The mirror's copies took the backup, and a saved message was lost with its gateway.

**Cause.** The fix of [the flooded backup](mirror_floods_backup_link.md) sent them only on the link with the least delay.

**Fix.** Links are compared by their time for 64 KiB.

**Tests.** The script of this name.
