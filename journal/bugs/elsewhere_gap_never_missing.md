# Gaps around a restore never turned missing, and messages stood out of order

With `superseded_gap_never_missing`.

**Found by** a tester, a model, in the fix of [gap_after_old_restore](gap_after_old_restore.md). The order was a known limit, and a gap that stayed pending with nothing lacking was a lead of the testers.

**How it showed.** A gap that a restore had marked "superseded" or "elsewhere" stayed so for ever, though its message was lost. A message that was sealed anew stood at the end, while its old place stayed a gap.

**Cause.** A replacement named only the print of its first envelope, which says nothing to whoever never had that. So an old gap might be of a message that was shown further down, and could not be called missing.

**Fix.** A replacement also names its first and its last place. It fills the first that is a gap, and closes the other. A place that no gap has reached yet is remembered, for one that opens later. What is left of a superseded gap is then truly lacking,
and turns missing. So does one that is elsewhere, unless its sender has written since the restore: they have then sent again all that the other device had not confirmed. A gap that a silent sender leaves may be on that device or nowhere,
so the page now says "never arrived on this device". A message that a block took is known by its places too.

**Cost.** 7 to 30 more bytes in a replacement, and two kinds of record.

**After three restores** a gap in a middle series was called missing though its message was shown, as a replacement named only two places. It now names all that fit, at about 14 bytes each.
A random test found a second way to such a gap: a first envelope that came after its replacement was let go with no note of its place, and a text of a forgotten life then opened a gap over it. Its place is now noted.
The tests are `a_text_that_is_sealed_anew_many_times_leaves_no_gap_in_any_series` and `every_text_of_every_life_is_shown_once_in_whatever_order_they_come`, in the client's `untold.rs`.

**Tests.** `a_message_that_is_sealed_anew_fills_its_old_gap` and the seeded `no_gap_is_left_when_every_message_has_come` in the client's `series.rs`, `what_a_block_took_stays_away_when_it_is_sealed_anew` in its `blocks.rs`,
`a_gap_from_before_a_restore_turns_missing_unless_the_other_device_has_confirmed_it` in the engine's `gaps.rs`, and both scripts.

A message that the backup lacks has [no gap to fill](forgotten_text_stands_below.md).
