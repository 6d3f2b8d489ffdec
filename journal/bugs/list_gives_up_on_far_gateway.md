# `list` gave up on a far gateway, and exited with 0

**Found by** the tester `pocket`, a model.

**How it showed.** With 0.6 to 1 s of delay each way, `list` printed nothing and exited with 0 while a text waited. A polled desk would read "no calls", as it also did with no gateway in reach.

**Cause.** Commands waited a fixed 4 s for the app to attach, which was less than the link's own patience, and then went on as if offline. `calls` and `mark` dropped the exit code of their collection.

**Fix.** They wait 5 s for anything to answer, as a dial does. If something has, they wait 15 s more for it to take the app, and exit with 6 if it doesn't. `calls` also exits with 6 when there is no gateway. The dial's own 5 s begin anew once its socket is open.

**Test.** The script of this name.

**Cost.** With no gateway in reach, those commands take 5 s where they took 4. `list` then still exits with 0, as reading one's mail offline is no failure.
