# `follow --after` missed mail between two take-overs

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** A text that came between a restore and a move of the folder was never printed.

**Cause.** Only the latest take-over was remembered, and a revision inside a skipped range passed for this copy's.

**Fix.** Each skipped range is kept. A revision of an unknown copy goes on from the earliest.

**Cost.** Such a script may be given lines that it has seen.

**Tests.** `a_revision_of_a_lost_device_misses_nothing_between_two_take_overs`, in `crates/resident/engine/tests/people`.
