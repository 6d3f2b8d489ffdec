# An app that had just started texted a removed dispatcher

**Found** by the tester `again`, a model.

**How it showed.** `send --emergency`, run just after the app starts, goes to the dispatchers of the old plan, though a gateway with the new one is in reach.

**Cause.** The command took a running app to have looked for a gateway already.

**Fix.** It waits for what is left of the app's first 4 s, whoever started it. The app's age is that of its socket.

**Cost.** With no gateway in reach, a text sent in those seconds is stored up to 4 s later, as with no app running.

**Left.** `status` and `list` still don't wait for an app that another process has just started.

**Test.** The script of this name.
