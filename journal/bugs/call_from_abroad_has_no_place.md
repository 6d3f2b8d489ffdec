# A call from abroad had no place

Found by a tester, which is a model.

**How it showed.** Its gateway was empty at the desk.

**Cause.** A plan has no other county's gateways.

**Fix.** The desk sees that county's name.

**Test.** `checks/bugs/calls/call_from_abroad_has_no_place.py`.
