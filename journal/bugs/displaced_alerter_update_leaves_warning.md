# A device that had stepped back signed a CAP file before it had caught up

Also `displaced_alerter_cancel_refused`. Found by the tester `siren`, a model. [An earlier fix](displaced_alerter_warns_nobody.md) made it.

**How it showed.** The spare laptop issued a warning. An Update on the usual one exited with 0, and left both in force. A Cancel there cancelled nothing, however often it was run.

**Cause.** The identity was taken back only while signing, so the app had not heard of the other device's alerts.

**Fix.** `harbor app alert` takes it back first, and then waits for its gateway as usual. The engine refuses a CAP file while it has stepped back, and says why, so the page asks for **Use this device**.

**Tests.** Both scripts.

**Cost.** An alerter's command makes the other device step back even if it then fails.
