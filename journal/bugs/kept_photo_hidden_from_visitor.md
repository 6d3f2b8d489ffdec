# A gateway kept a photo from its recipient, who was attached to it

**Found by** a load of the tester `recheck`, a model: five gateways of 4 MiB, with residents who move and send files. It still stalled after the fix of [photo_blocks_itself_in_a_line](photo_blocks_itself_in_a_line.md).

**How it showed.** Ana's photo left her gateway, and waited at a relay, as Ben's home was full. He came to her gateway, and was not shown it.

**Cause.** The relay had no room for a spare. Her gateway's copy was never refused, as its repairs merged at the relay, and only a refused copy was shown to a claimant who is attached.

**Fix.** Each repair of a file also shows it to such a claimant. Nobody takes custody by that.

**Rejected.** Showing it as soon as he attaches. Every visitor whose photo is already on its way from his home would then download it twice.

**Test.** `a_visitor_at_a_photos_origin_gets_it_while_it_is_stuck_before_his_full_home` in `node/core/tests/node/full_targets.rs`.

**Cost.** He waits for the next repair, which over quick links takes up to about 15 minutes. The copy that was stuck is delivered later too, which apps don't show.
