# Making a backup took waiting mail, and left it out of the backup

**Found by** the tester `steward`, a model. 0.3.0 has it too.

**How it showed.** Ben's app was closed, and a text waited at his gateway. He ran `harbor app backup` and restored the file on a new laptop. The text never appeared there, and Ana saw "Delivered".

**Cause.** Every command starts a whole app, which dials and takes mail. The snapshot was taken at once, and mail that came while it was sealed and saved was stored and receipted.

**Fix.** An app that is started for a backup dials nothing, so the mail waits for whichever device comes next. If another session joins, such as the page or a call for help while the passphrase is awaited, it dials at once.

**Not chosen.** To collect first, as `list` does. That still has to stop before the snapshot, and a slow photo would hold the backup up.

**Tests.** `an_app_that_is_started_for_a_backup_takes_no_mail_until_another_session_joins` in the desktop's `backup.rs`, and the script of this name.
