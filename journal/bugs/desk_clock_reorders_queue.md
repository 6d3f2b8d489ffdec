# Correcting a desk's clock put a later call first

Found by the tester `calls`, a model.

**How it showed.** A desk's clock was an hour fast, and was put right between two calls.

**Cause.** The queue is in order of the time of writing on the desk's own clock.

**Fix.** Each open call notes how far the clock has gone back since it came, and the order allows for that. A step while the app was closed is taken to be just enough that no call came in the future.

**Test.** `a_desks_clock_that_is_put_right_leaves_its_queue_in_order` in `crates/resident/engine/tests/calls/words.rs`.

**What was ruled out.** Moving the stored times back was built first. It would have dated the whole queue to 1970 for good on a laptop that once started without its clock.

**Cost.** A column in the database. The time that is shown stays what the clock read.
