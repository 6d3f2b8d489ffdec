# The origin dropped what a restored sender didn't claim

Known before. `restored_sender_dead_home` is the same bug.

**How it showed.** A text was saved after its sender's backup. Once she was restored, her gateway dropped its copy, so the loss of one other node lost the text, and nobody was told.

**Cause.** A copy that an attached app had not submitted again within 30 s was taken for one whose `Release` had been lost. A restored app is silent about it too, and so is one with a slow upload.

**Fix.** Silence releases nothing, [nor does a move](passing_gateway_drops_repair.md). In its place the app remembers what it has released, and says so again when it next attaches. That covers the lost `Release` that the rule was for.

**Test.** `custody::a_copy_that_its_sender_has_forgotten_or_left_behind_is_still_repaired` in `harbor-node`, `releases::a_release_that_may_not_have_been_heard_is_repeated` in `harbor-client`, and both scripts.

**Cost.** A message that its sender has forgotten is repaired until it expires, as nobody is left to release it: by IP every 15 minutes at most. The restored app still can't report its fate, having no record of it.

**Why she can't be told.** The message, its id and its print were only on the lost device. A receipt is checked against the prints, so none can confirm it, and the recipient knows of it only if it or a later one of its series comes.
That leaves the node that saved it, which a restored app may never meet, and which is often the very thing that was lost. Even that node can only say that it still holds some envelope, which is as true of one that was delivered after the device died.
"May not have arrived" is thus all that could ever be said, and the notice of the restore says it already. The test is `known_issue_a_restored_sender_is_told_of_a_lost_text_that_her_backup_lacks`, in the client's `series.rs`.

**Weighed again, and not built.** The last paragraph proves it only while the node that saved it is lost or cut off. Otherwise two designs could tell her.

| design | why not |
| --- | --- |
| Her roster lists each unconfirmed message | It is a second record and a mirror's copy for every text, and another for its receipt. A node can only add a piece or replace them all, and has 2 MiB for all rosters, so a storm would push other residents' rosters out |
| The node hands a restored app the receipts that her lost device foresaw, with the messages' expiries | It covers only a restore at that node, or needs a further mailed record. A receipt that rides on a reply is not foreseen, so she would be told that delivered texts had expired |
