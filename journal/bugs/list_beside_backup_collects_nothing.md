# Commands beside a waiting `backup` did not wait for the gateway

Also `call_beside_backup_is_refused` and `two_backups_take_waiting_mail`. Found by the tester `third-look`, a model. The first two came with the fix for `backup_takes_waiting_mail`, and the third is another trigger of that.

**How it showed.** With `backup` at its prompt, `list` left out waiting mail, and `call` was refused for want of a plan that the gateway had. Two backups side by side took mail that one of them then lacked.

**Cause.** An app that is started for a backup dials only once another session joins. That session took the age of the app's socket for time spent dialling, and so had no wait left. And any session counted, a backup's too.

**Fix.** A session that wants a gateway says so as it joins, and the host renews the socket's date before it answers. A program that writes to the socket by itself starts the dialling with any command that is no part of a backup.

**Tests.** The three scripts, and `an_app_that_is_started_for_a_backup_takes_no_mail_until_another_session_joins` in the desktop's `backup.rs`.

**Cost.** One more exchange on the socket as a session joins.
