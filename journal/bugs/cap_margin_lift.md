# A partial cancellation reaches a gateway that is near the part that stays warned

Found by the tester `shifts`, a model. **It is open,** and is what [the last fix](cap_cancel_next_county.md) left.

**How it showed.** A gateway inside the cancelled part, and 1 km from the rest, was told that the warning was over. Its residents may live in the rest.

**Cause.** A record keeps the nodes of a message, and not its outline, so nothing can tell what is near the remainder.

**Test.** The script, which is expected to fail.
