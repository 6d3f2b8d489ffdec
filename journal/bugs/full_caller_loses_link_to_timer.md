# On a full device a timer's write ended every link

Found by the tester `porch`, a model. 85cb530 passes.

**How it showed.** With a third of the reserve left, Ana called. A minute later her app had no gateway, and she never heard that the call was taken.

**Cause.** Any commit with no event counted as upkeep, which must leave three eighths. A failed write ends the link. Receipts are then left with the node, but nothing keeps a timer out, so it ended each link in turn. [The earlier fix](full_device_never_attaches.md) covered only a link's first commit.

**Fix.** Such a commit is upkeep only in a step that has a command, or mail that could have stayed with the node. Any other may borrow down to an eighth, as attaching does. That also covers a node's word that it has saved a letter, and a second copy of a call.

**Test.** The script of this name.

**Cost.** Those writes can take room that another's emergency would have had. They keep next to none. A timer that comes due in the same step as a command or a receipt can still end one link.
