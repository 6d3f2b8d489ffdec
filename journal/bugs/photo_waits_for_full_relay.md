# A file waited for a full relay while another way had room

**Found by** a model, as what [the fix for small relays](photo_too_big_for_relay.md) had left.

**How it showed.** A relay was half full of photos for somebody absent. A larger one was offered to it again and again, and never took the longer way.

**Cause.** No node knew how full another was.

**Fix.** A node that has had no room for passing files for 20 s says *crowded* of its links, until it has room or none has come for 10 minutes. A way through it then costs a file of over 16 KiB five minutes more.

**Rejected.** Letting only the refused neighbour go round. Its other neighbours would send the file back to it.

**Test.** `a_photo_goes_round_a_relay_for_as_long_as_that_is_full` in `harbor-node`.

**Cost.** One more state of a link, which only IP carries. A file still waits where the other way is a usual radio or a window, or the relay's fiber is saying that it has survived a cut.
