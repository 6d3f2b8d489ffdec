# A gateway's backup makes a closed call new at the next desk

Found by the tester `porch`, a model. **It is open.** 85cb530 passes, as its gateways kept no calls.

**How it shows.** A running gateway's folder is copied while a call is untaken. The call is closed. The gateway later gets that copy while the dispatcher's app is off, and a minute later the next desk has the call as new, until her app runs.

**Cause.** The copy has the open call, and the close was only on the lost disk and her device. Other desks hear of marks only once a call has spread.

**Fix.** None was built. A node can't tell that it was rolled back, and one that held its calls back after each start would leave live ones with nobody. Left to try: every close goes to all other desks as a text. That is a letter and an acknowledgement for each call and dispatcher, so it needs measuring in a storm.

**Test.** `known_issue_a_gateways_backup_makes_no_closed_call_new` in the engine's `calls/closes.rs`. The tester's script showed it in 10 of our 12 runs, and so is not kept. Why it passed twice was not traced.
