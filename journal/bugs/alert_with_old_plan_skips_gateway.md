# An alert's area lacked a new gateway

Found by the tester `apps`, a model.

**How it showed.** A gateway was added while the alerter's app was closed. `alert send --near` then left it out, and exited with 0.

**Cause.** The command worked the area out before the app had attached.

**Fix.** Every alert command first waits up to 5 s for the gateway's plan.

**Test.** The script.

**Cost.** With no gateway in reach, the command takes 5 s longer.
