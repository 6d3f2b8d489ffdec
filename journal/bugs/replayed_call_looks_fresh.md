# A node could show a new dispatcher an old call as fresh

Listed as a limit by the models that wrote the product.

**How it showed.** A call that was recorded, and sent 11 days later to a dispatcher who had never had it, was shown as hours old.

**Cause.** A call's tag doesn't cover its age or lifetime, and the time of writing inside it went round every 10.6 days.

**Fix.** A call gives its time in full. The desk shows that age, whatever the nodes have counted.

**Test.** `one_that_a_node_replays_weeks_later_is_shown_with_its_true_age` in `crates/resident/client/tests/client/calls.rs`.

**Cost.** A call is 3 bytes longer: 34 with a ticket, and 64 without. The two tests that pin its size were changed to say so.

**What has no fix.** If the caller's clock or the desk's is not confirmed, nobody but the nodes knows the call's age. Such a call can still be replayed as fresh, which gives no more than a call that anyone can make up.

**Address and lifetime** stay outside the tag. Nodes must change the address to find a staffed desk, and the caller's reminders differ only in lifetime. A shorter lifetime does what dropping the call does, which any node can, and the caller's app repeats it by its own count. A longer one brings a late call, with its true age.
