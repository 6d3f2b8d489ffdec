# An upgrade hid a take from the next desk

Found by a tester, which is a model.

**How it showed.** The caller saw "taken by maria", and the next desk saw no holder.

**Cause.** A take of 0.4.0 has no signature, so other gateways dropped it.

**Fix.** Its gateway adds a *claim* to the call. Desks show that as an unconfirmed take. It settles no word, so the call alarms, moves and can be taken as any new one, and a lying gateway gains nothing.

**Test.** `checks/bugs/calls/replies_outlast_upgrade.py`, from a sample that 0.4.0 wrote.
