# "Saved" says on how many machines

## The problem

The manual promised a second disk "wherever links reach one with room", and the app showed one word whether or not there was one. Four open bugs came from that: [a cut that the gateway had not noticed](bugs/saved_on_one_disk_after_250_ms.md), [a lone node](bugs/image_in_memory_says_saved.md), [a mirror that had to give its copies up](bugs/full_mirror_gives_copies_up.md), and [a disk that hung](bugs/damage_on_hung_disk_unnoticed.md). In each, a resident closed her app for good on the strength of a copy that did not exist.

## The options

These were reckoned, and only the last was built.

| option | why not, or why |
| --- | --- |
| Withhold "Saved" until a second machine has the text | No gateway that an outage has cut off could ever say it |
| Give the count once, with the first word | Under load most texts are called saved before the mirror answers: 92% in one trial with 4,000 phones. They would say "one" for good |
| Have the app ask from time to time | A shelter would ask about 100,000 texts in each round |
| Say it again whenever it changes | Built. It costs no air, and one table row for each unsettled message of an attached app |

## What it took

- The old code looked at every unanswered text on every turn, which took most of a full gateway's CPU after a restart. The new one looks only at those whose record or copy has changed, and recounts all, 512 at a time, when a holder comes or goes.
- A holder that is back in reach has a new sync, which owes nothing. Taken at its word, that counted copies which had never arrived. So all that it was given is in doubt until the two have compared tables.
- A train stands for texts under another id, and no record says which. A text that has been taken therefore counts as in any train that is here for its mailbox.
- A copy that moves between holders is on one machine for a moment. So a count falls only if it is still lower after 5 s.
- A new revision for each change would have made `follow` print a saved message twice, which breaks a script that counts lines. The count changes no line's revision, and the page reads its saved lines again.

## What it does not know

At first a text that had been taken counted as on two machines for good, and a tester, which is a model, lost one that way. It now counts so only while its target can be reached. A node on a radio way that is destroyed while it holds the text still counts, until its origin repairs that. An app that is not attached shows the last count that it heard.
