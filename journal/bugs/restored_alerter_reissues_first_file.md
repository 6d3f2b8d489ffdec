# A restored alerter issued the first file of a line of updates again

Found by the tester `standby`, a model.

**How it showed.** After an Alert and two Updates, each referring only to the one before, and a restore, the Alert was issued again beside the last Update.

**Cause.** An alert named only two of its own file's references, so nothing joined older files to it.

**Fix.** It names all that its file has replaced, directly or through earlier updates, also those that it only recalls from an alert.
Taking every earlier file of the incident for replaced was rejected, as that would discard another shore's update which was never issued.

**Tests.** `an_alerter_who_has_forgotten_a_line_of_updates_issues_none_of_them_again` in the engine's `cap_incidents.rs`, and the script.

**A second fix.** A line of over 32 kept only its first file and its latest 31. It now keeps those between too, unless they have expired, as such a file is refused anyway. The test is `an_alerter_who_has_forgotten_forty_updates_issues_none_of_them_again`.

**Cost.** 6 bytes of air for each earlier file, up to 256 that are unexpired at once. That is an update every 40 minutes for the longest lifetime.
