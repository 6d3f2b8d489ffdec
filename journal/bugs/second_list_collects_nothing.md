# Of two `list` commands side by side, one left out waiting mail

**Found by** the tester `handset`, a model. 0.3.0 has it too.

**How it showed.** With the app closed, `list ben` and `list cy` started together. The one that had not started the app printed its conversation without the waiting text, and exited with 0.

**Cause.** A script collected mail only if it hosted the app. It took any other host for one that had long been running.

**Fix.** A host that runs until it is stopped, which is the page's process or `follow`, holds a lock that says so. Beside any other, `list`, `calls` and `mark` collect as a host does, and take its place if it ends first.

**Not chosen.** To collect beside every host. `list` would then wait for a photo that a running page is fetching.

**Cost.** With no gateway in reach, the second of two such commands takes 10 s, and up to 20 s beside a `send` that waits.

**Tests.** `list_collects_waiting_mail_although_another_script_has_started_the_app` in the program's `tests/app.rs`, and the script of this name, which shows the race only in some runs.
