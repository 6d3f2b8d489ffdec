# A move in the seconds before a cut was noticed never reached the home

Found by the tester `ledger`, a model.

**How it showed.** Ana attached beyond a link that was already cut, in silence. An emergency for her waited half an hour in her home's mailbox, though the radio joined the two.

**Cause.** A note was left to gossip if IP still seemed to reach its keeper after 4 s. Gossip has no answer, and a lossy link takes 8 s to count as down.

**Fix.** A node remembers such notes for a minute, and sends them by radio if their target turns out to be out of reach (`whereabouts/announcing.rs`).

**Test.** `crates/lab/faults/tests/system/silent_cut.rs`, where the emergency waits for the refresh without the fix.

**Cost.** At a cut, the last minute's moves go on the air, at about 11 B each.
