# A closed call that a stick had carried stayed listed as stuck

Found by a tester, which is a model.

**How it showed.** The caller's gateway listed a stuck emergency for days, if the desk had a second dispatcher.

**Cause.** It had made a copy for that dispatcher, and the caller's release freed only her own.

**Fix.** A release also ends the node's copies of that call for desks that have no route. She has had an answer, so gateways move the call from then on.

**Tests.** The script.
