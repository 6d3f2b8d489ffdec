# With the county dark, only its first dispatcher gets a call at the host's shelter

**Found by** a tester, which is a model, on real processes. These are its notes.

- **Class:** STALL. **Promise:** C1, C13. It is what is left of `only_desk_abroad_gets_no_call`.
- **Trigger:** that script's, with two dispatchers in the plan, of whom the second is at the shelter.
- **Effect:** Bob, at the caller's own gateway, has nothing after 80 s, and she reads "Nobody reached yet". If both are there, only the first is shown it, even with nobody before her app. docs/internals/calls.md says that it is copied to each dispatcher in another county.
- **Cause (read):** the caller's app addresses one dispatcher, and a host's node skips calls whose `to.home.is_abroad()` (`review_calls`). Her app's reminders (`remind`, progress.rs) could go to the other listed dispatchers while she is abroad.
- **Repeats:** 3 of 3. The control passes. Both older programs fail too.

**Fix.** When a host's gateway says that it has no path to her county, the caller's app sends a copy to each further dispatcher. The copies have the call's whole lifetime, so one who comes later gets it with the caller gone.

**Tests.** The script, and `every_dispatcher_at_a_hosts_shelter_gets_a_call_while_their_county_is_dark` in the engine's `travels`. Both failed without the fix.

**What was rejected.** Sending the reminders to others: they live a minute, and need her app. A host that offers calls to any app which says that it is a dispatcher: it can't check that.

**Cost.** A copy for each dispatcher, charged as a repeat. If the county comes back with the call still unanswered, every desk shows it.
