# A backup that had gone further made a node forget open calls and deposits

**Found by** a model, from reading.

**How it showed.** Two copies of a node's folder have both run. The one whose log has gone further is copied over the other. The node takes in the other's mail, alerts, plans and residents, and deletes the open calls and deposits that apps had left there.
Apps leave both again when they attach. Until then a call doesn't go on if its desk stays off, and a restored app doesn't learn whom it has forgotten.

**Cause.** The log that has gone further becomes the store, and the other an orphan. Of an orphan's records, the node read only residents' records. Any other orphan, as after a late mount, passed through the same code.

**Fix.** Every orphan's open calls and deposits are taken in (`Standbys::take_in`, `Deposits::take_in`). The usual orphan is an older backup, whose calls may since have been closed. So a call is left out if either log has later marks of it,
or if it is here already. A third guard, of age, [was wrong and is gone](old_backup_drops_new_call.md). One that is taken in is dated anew, so its age errs low.
A deposit stands before the resident's pieces that are here, and only where it has room. Their app's next attachment replaces them all.

**Rejected.** Keeping the folder's own log as the store: nothing in the folder says which that is. Taking in the orphan's marks too: a stale close could then be told to a restored dispatcher.

**Tests.** `a_backup_that_has_gone_further_leaves_the_folder_its_open_calls_and_deposits` starts a node on such a folder. `another_logs_open_call_is_taken_in_unless_it_is_here_or_has_later_marks` has each guard,
and the script `backup_over_folder_keeps_call_closed` an older backup on real processes.

**Cost.** An old backup can now bring back a closed call whose marks the node no longer has: after 14 days, past 8,192 calls or a sixty-fourth of its quota, or if they came in a note with no room for their letter. A call that had been sent on is sent again, and desks show it once.
After a restart an old deposit may be handed back after a newer one, so an app that is restored just then may miss a later block.
