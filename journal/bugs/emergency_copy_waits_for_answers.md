# An emergency's copy waited for the answers to other copies

**Found by** the script `emergency_copy_behind_texts`, which failed once in CI. A model then played its story in the simulator with other seeds and times, and lost the emergency in 1 of 15 runs. With the gateway destroyed after 7 s in place of 60, six of six runs on real processes lost it.

**How it showed.** On a link of 9,600 bit/s that texts and rosters had filled, a saved emergency had no copy a minute later.

**Cause.** Its row was first in the sync's queue. But a slow way has only two messages under way, whose answers took 34 s behind other news, and each new message was filled with a comparison's lists before any row. And once an answer was overdue, the mirror was given nothing at all.

**Fix.** Urgent rows go in messages of their own, which have their own window (`common/sync`). An emergency with no other node to go to is given to a mirror whose answers are overdue too.

**Tests.** `an_urgent_row_waits_for_no_answer_and_no_comparison` in `crates/common/sync`, `a_mirror_whose_answers_are_overdue_is_still_given_an_emergency` in `crates/node/core`, and the script. With the gateway destroyed at second 30, the simulator lost it in 6 of 15 runs before, and in 2 of 40 after. At second 27, two of six real runs still lose it.

**Cost.** A letter more for an emergency that could have shared one. The wire's form is the same.

**What is left.** An urgent letter takes the earlier ones for its mirror along, as the sync drops what is overtaken. On that link those were 4 KB, and its copy came about 10 s after "Saved".
