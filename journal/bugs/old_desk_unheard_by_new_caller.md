# An upgraded caller heard nothing from a desk that was not upgraded yet

Found by the tester `desks`, a model.

**How it showed.** A desk of 0.3.0 took a call and replied, and the caller read that nobody was reached. Once upgraded, the desk showed the call again.

**Cause.** That release knows a call by its tag, and this one by a hash.

**Fix.** A caller answers to both ids, and a desk that has shown a call by its tag keeps that id. The two releases no longer share an app link, but mail that waited still brings them together.

**Test.** `the_caller_hears_that_desk_and_it_shows_the_call_once` in `crates/resident/client/src/client/calls/earlier_desk.rs`.

**Cost.** A forged answer costs two decryptions for each call.

**A second fix.** Two desks that showed one call under different releases didn't see each other's marks. A desk now notes a call's other id, gives it when it says that it keeps the call, and sends its marks under both once a dispatcher has used the other. That costs a small record for each call, and 8 bytes in that word. The test is `desks_that_showed_one_call_under_different_releases_see_each_others_marks` in `crates/resident/client/tests/client/calls.rs`. It rewrites a desk's records as 0.3.0 left them.
