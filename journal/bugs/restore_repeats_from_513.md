# A restore showed texts twice

With `shown_again_after_restore`.

**Found by** the tester `clients`, a model. The second was a known limit.

**How it showed.** A backup held 600 texts with no receipt, which Ben had all got. After the restore he saw them again. So he did with a single one, once 1,024 later ones had come.

**Cause.** A message that is sealed anew names the print of its first envelope, and the recipient kept only the latest 1,024 prints. Each replacement added two, and so pushed out those that the next ones needed.

**Fix.** Older prints move to a record of their own, which only a replacement or a message of an earlier series reads. It holds 262,144, which is more than an outbox can.

**Not chosen.** A header that names the first envelope's series and number. The number alone doesn't do, as an app that goes back in time unawares uses numbers twice, so every print would still be kept.
Keeping a hash of each body would make a false match rarer, but would let a thief of the device test guesses at erased messages.

**Cost.** 4 B on the recipient's disk for each message, up to 1 MiB for one contact. A print is 32 bits, so a replacement that has not come before is taken for a copy with a chance of one in 4 billion
for each print that is kept: one in 400,000 after 10,000 messages. Prints that an earlier release has forgotten stay forgotten.

**Tests.** `a_backups_messages_are_shown_once_however_many_it_has_and_however_many_follow` and `a_first_envelope_that_comes_long_after_its_replacement_is_not_shown`, in the client's `series.rs`.
