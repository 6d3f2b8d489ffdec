# A flood of new keys can demote a newcomer's call

Listed as a limit by the models that wrote the product. **It has no fix for a key that is as new as the flood's.**

**How it shows.** Behind thousands of other first calls at one gateway, a first call travels as a text. It is not refused, and its caller is told.

**What is covered.** Keys that a node has known for a day have a pool of their own, and a key's first 320 bytes go before anyone's later ones. `minted_keys_share_one_pool_and_leave_that_of_the_long_known_alone` and the tests after it, in `crates/node/core/src/apps/shares.rs`, show both.

**Why the rest has no fix.** A node can't read a call, and keys are free. So the first call of a walk-up phone and that of a minted key are alike in all that the node can see, and any rule treats them alike. The air is finite, so with enough of them some must wait, and the real one is as likely as any to be among those. Not demoting any would only move that wait to the calls of every other gateway.

**What was weighed.** A connection or an address for each key costs an attacker on the same Wi-Fi nothing. Proof of work is dearest for the old phones that most need to call. Admitting only keys that the operator has listed would shut out walk-up phones.
