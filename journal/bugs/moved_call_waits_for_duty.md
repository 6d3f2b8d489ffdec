# An untaken call waits for duty that texts have used

Found by a tester, which is a model.

**How it showed.** With 1% duty between two desks, none of six calls had gone on after 180 s, though emergency texts crossed.

**Cause.** A move travels with urgent receipts, which must leave most of the reserve, and joins the emergencies only after five minutes. That was read, and is not all of it.

**Fix.** None yet.

**Test.** `checks/bugs/calls/moved_call_waits_for_duty.py`, which is expected to fail.

**What failed.** With a move and its acknowledgement joining the emergencies after 25 s, four of the six calls came in time. With every urgent note doing so while two gateways share an untaken call, one did. Each was run once, and what held up the rest was not traced.
