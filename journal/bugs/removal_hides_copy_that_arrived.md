# A post's line named no copy for a removed member who had read it

**Found by** a tester, which is a model, on real processes.

**How it showed.** She removed him before her gateway's "saved" had come. The line then listed only the other member.

**Cause.** The engine deleted each stopped copy that was still `waiting`, and such a one may have left.

**Fix.** The client says when a stopped copy was never sealed, and only that one is deleted. Any other stays as cancelled, doesn't decide the line's state, and turns delivered with its receipt.

**Tests.** `a_post_names_a_copy_that_had_left_when_its_reader_was_removed`, and the script of this name.
