# Keeping a call alike for a dispatcher in another county

**The problem.** A host's gateway keeps no calls of another county, so her app had a copy that nothing kept in step. Her marks went home as letters, and nothing else went either way. A tester, which is a model, found four bugs in that, one for each other part of the value.

| option | why, or why not |
| --- | --- |
| A letter for each kind of part, as 0.4.0 had | It is how the four bugs came about: each path must remember to write |
| Her app talks to her home gateway, through the border | That gateway is often what she has fled from. It would need a new sealed form between apps and nodes |
| The host's gateway keeps her calls | It has no plan to check marks by, and would learn of them |
| **Letters that carry parts of the value** | Chosen. One hook, where the table changes, covers words, marks and replies |

Only the last was built. The others were judged by reading.

**The design.** She adds a remark to each open call, which counts her crossings. While the count is odd, she writes each change to every other dispatcher, and every app that has the call writes each change to her. A letter is the row that gateways exchange, with a digest. One that differs is answered with the whole, and then the rest.
The remark is in the value so that a restored or new colleague knows of her too.

An unmarked word doesn't go in her letters, or every desk would sound for a call that the nodes are bringing to the nearest one.

**A wrong guess.** Announcing her open calls seemed enough. But a call that she closes on the road is not open, so her colleague kept it as new. Her unsaved letter to its caller now shows which calls those are.

**Cost.** A letter to each other dispatcher for each change that is made abroad, and for each open call when she first attaches there. One letter to her from each running app for each change at home. A call that is marked abroad is listed at every desk. Apps of 0.5.0 can't read these letters.

**What is left.** Gateways don't move a call to her. So one that an unattended desk at home has shown, and that she has never had, stays there.
