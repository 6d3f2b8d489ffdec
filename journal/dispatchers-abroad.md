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

## Letters with her home's gateway

**The problem.** Letters between apps need both apps to run, and shifts follow each other. Four bugs were left, and in each only a gateway knew what she lacked, or could have witnessed what she did: [a close](bugs/closed_call_waits_at_host.md), [a take](bugs/taken_call_misses_colleague_abroad.md), [an untaken call](bugs/untaken_call_stays_at_home.md) and [her own close](bugs/close_abroad_lost_with_revocation.md). So rejecting the second option above was a wrong guess. It is needed as well as the fourth, which still serves a county that is dark.

| option | why, or why not |
| --- | --- |
| A cure for each: a close that follows a copy, marks beside a copy, a late copy, a plan's serial on a letter | Four rules, of which two put marks in clear across a border |
| Notes, as between a county's parts | A host takes no note from an app and gives none to one, so every host would have to be upgraded |
| **Ordinary mail, sealed between her key and her home's** | Chosen. Hosts and relays need know nothing of it |

Only the last was built.

**The design.** The gateway keeps for her what it keeps for an attached app: the digest of each call that she has. It sends a call whole when that differs, so a lost or late letter does no harm. Her own letters have a digest, so whatever the gateway forgets at a restart comes back when she next writes of that call.

A call that needs a person goes to her only once it has run out of desks at home. Sent at once, as to a colleague at home, every call of a day would wait at her host as a new one, ahead of its close. For the same reason her app holds a new word from such a letter for half a second.

A word that she has only shown begins no call at the gateway, since a gateway that has a call stops seeking a desk for its first copy.

Any of her county's gateways can write to her, so only her home's is trusted with a former dispatcher's marks.

**Tests.** `whoever_works_alone_on_either_side_of_the_border_has_every_open_call_and_no_closed_one` plays seeded shifts with restores and power cuts.

**Cost.** One more text across the border for each change that she makes, and its acknowledgement. One to her for each change to a taken call of her desk, whether she is on shift or not, [unless a radio is on the way](bugs/absent_desk_abroad_fills_border_radio.md). A gateway of 0.5.0 leaves her letters unanswered until they expire, and an app of 0.5.0 declines the gateway's.

**What is left.** An untaken call of over 399 bytes crosses as a text.

## Letters that need no particular gateway

**The problem.** Each letter was sealed between her key and her home's present key. Four bugs had that one cause: [her home's heir couldn't open her marks](bugs/heir_never_hears_marks_from_abroad.md), [a home with a new key could neither hear her nor send her the plan that names that key](bugs/renewed_home_key_deafens_desk_abroad.md), [a dropped dispatcher was never answered](bugs/unlisted_reply_from_abroad_reaches_caller.md), and [she didn't ask for the plan that a newcomer's marks needed](bugs/newcomers_take_comes_as_new_abroad.md).

| option | why, or why not |
| --- | --- |
| Write to whichever gateway last wrote to her | It was tried, and failed: the heir had not written yet |
| Send her letters in clear, as marks are signed | A host would learn who takes which call, and when |
| One key for all of the county's gateways | It changes with each revocation of a node, so it has the same fault as her home's key |
| **Sign each letter, name her plan in clear, and wrap its secret for her home and three heirs** | Chosen. Whichever node keeps her home's mail opens it, and any gateway can answer an old serial with the next step |

Only the first and last were built. A step carries its gateway's public key, as a plan proves itself. She derives a letter's secret from her key and the letter's proof, so a new plan lets her seal it anew with nothing more stored.

**Cost.** 98 bytes for each letter, 32 more for each gateway that may open it, and 32 for each step. A host learns the serial of her plan. A former dispatcher's key draws at most 16 steps an hour.

**What is left.** If her home and its first three heirs are all lost, only her colleagues' apps hear her marks. Only her home is trusted with a former dispatcher's marks, as before. A close that can't be believed is now shown with its signer's name, and the call stays open.
