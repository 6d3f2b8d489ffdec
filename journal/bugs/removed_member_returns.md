# A removed member returns through someone whom he adds meanwhile

**Open.** It was listed by the models that wrote groups.

**How it shows.** Ana removes Ben. Before Cai hears of that, Ben adds Dee, and Cai takes the change. Dee then adds Ben again. Every member sees each step.

**Cause.** Any member may add anyone, and a change holds if any member took it before its author's removal.

**What the apps can't know.** In one story Ben had heard of his removal, and Dee is his accomplice. In the other he had not, and she is his mother. Cai and Ana get the same words at the same times.

**Not built.** A removal could undo every addition that crossed it. That would also drop the mother, in the cut in which such changes cross. It would not hold either: an entry's author is only a claim once it is passed on, so each entry would need a signature. And Ben could add Dee a minute before his removal, with the same end.

A narrower rule was reckoned too: nobody may bring back the person who added her. Dee would add a third key, which adds Ben, or Ben would come as a new key. And whoever made a group and left it by mistake could never return.
Whatever rule lets his mother in lets in a key that he holds, so no rule on these words keeps him out.

**Test.** `known_issue_a_removed_member_cannot_return_through_someone_whom_he_adds_meanwhile`.
