# An unsent post went to a removed member

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** With no gateway, Ana wrote to a group and then removed Cai. He got the post when a gateway was back.

**Cause.** A post's copies were fixed when it was written.

**Fix.** Any removal cancels that member's copies which no node has saved, and the line is then about the others. A post that was written with no gateway is not sealed until the mail there has been read.

**Cost.** Such a post leaves a round trip later, or up to 10 s behind a large file. Emergencies don't wait.

**Tests.** `a_copy_that_has_not_left_is_stopped_by_her_removal_her_block_or_a_removal_at_her_gateway`, in `crates/resident/engine/tests/people`.
