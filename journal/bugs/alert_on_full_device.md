# An alert that found no room ended the app's link

Known to the models that mended the full device's reserve.

**How it showed.** Once a full device had spent its reserve, an alert was never shown. The write failed, the app left its gateway, and was given the same alert at the next attachment.

**Cause.** An alert's record shared the commit of everything else, and a failed commit restarts the client.

**Fix.** Alerts that come, and the marks that they are read, have a commit of their own. If that fails they stay in memory and are shown, and it is tried again every 10 s. An app's own alerts must still be on disk before they leave.

**What was rejected.** Leaving the alert with the node, as an emergency is left. An alert needs no receipt, so nothing is gained by not showing it.

**Test.** `a_full_device_shows_an_alert_keeps_its_link_and_writes_the_alert_once_it_can` in the engine's `alerts/main.rs`.

**Cost.** A second sync when an alert comes together with mail. An app that restarts while still full has such an alert again only once it attaches, and then as unread.
