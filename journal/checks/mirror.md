# A check of the mirror, the second folder and folders in memory

A model that wrote none of this code tried to lose, double and misorder saved mail.

## The promises about mail, and their record

| promise | what `python3 -m checks` demands |
| --- | --- |
| Saved mail is delivered, or reported as expired | All of it is shown, its sender is told, and no state is taken back |
| It outlives a crash of every node, with its sender gone | `custody_alone`, and the same for trains |
| It outlives any one disk where IP reaches a mirror, with its sender gone | New: `lost_gateway` rolls a gateway back, wipes it and destroys it. `lost_origins` wipes the origins of trains |
| "Delivered" means that the recipient's app has stored it | No receipt comes before the showing |
| It is shown once, in its sender's order, and a line holds an overtaken one's place | All three, for every conversation |
| No node can read or forge it | No disk, log or wire has plaintext, and only true mail is shown |
| Overload refuses only files, and says why | Both |

Every act that lost a disk used to keep its senders, whose repairs would have hidden a broken mirror. Expiry is not covered.

| `--long --seed` | code | texts | faults | result |
| --- | --- | --- | --- | --- |
| 4101 | The mirror as it landed, without the new acts | 5,874 | 134 | Every promise held |
| 4102 | With the new acts | 5,938 | 159 | Every promise held. A destroyed gateway's mail came after 61 s, and a wiped one's after 3 s |
| 4103 | With calls as one value | 5,942 | 158 | Every promise held |
| 4104 | With the conversation's log too | 5,896 | 158 | One line turned "missing", which the judge forbade. All else held |

That line was the place of a cancelled text, which is meant to turn missing. The judge now counts such lines with the pending ones, against that sender's cancelled texts that never came. The same record then passes.

## What else was tried

Ten texts and three files waited at a real gateway, with their sender gone. All were shown once, and in order, after each of these:

- The gateway was wiped and then killed 40 times as it started. Its folder was deleted, or its files zeroed, as it ran. It came back on a tmpfs. It was upgraded from 0.4.0 and wiped. Each was played with a mirror and alone.
- It was paused until its mirror took over, came back and was wiped. It was revoked. It was destroyed between eight new plans.
- Its mirror was revoked, frozen nine times, or had its disk filled, and the gateway was then wiped.
- It ran as a user with no home, on the service's layout of files, and lost its data folder. Neither systemd nor a Pi was used.

A cancelled text was not shown after a restart of its gateway. A mirror that had been off did hand it back, so it would have been if its sender had left. `one_disk.rs` plays random stories of one lost disk on simulated nodes. Its first 4,600 stories showed the first and fourth faults below, and 5,032 fresh ones then lost nothing.

## What was found

| fault | outcome |
| --- | --- |
| A copy for one claimant was mirrored, and then came to stand for the message. After a lost disk it returned as a mere copy, and was dropped when its recipient moved | Fixed |
| A dead ward's copies counted against no limit, and could not give way, so they took the room that is kept for emergencies | Fixed |
| Two holders that handed back one file shared a buffer. One was never answered, and sent its copy on as if the ward were dead | Fixed |
| A sync that only hung kept files off a mirror for an hour | Fixed |
| A tmpfs was noted as the data's disk, so the node refused its folder once the operator had unmounted it | Fixed |
| A node whose key is in memory kept no second folder, though its data's disk had room | Fixed |
| A second folder that was deleted was not missed until the next write | Fixed |
| The Direwolf test hung if `TMPDIR` was longer than `/tmp` | Fixed |
| Mail that has made a hop gets no new second copy when its origin's disk is lost | Fixed later. Its keeper can't tell, so it mirrors all waiting mail, behind what has no other copy |
| A live backup of a lone node's whole folder, copied back after a kill, cuts both logs short | [Fixed](../bugs/whole_backup_over_killed_node.md) |

A mirror that is being revoked keeps its copies until its ward takes the plan up. A ward that was wiped in those seconds lost its mail, as both disks were then gone.
A file for a destroyed home waited up to 2.6 hours for its repair, though IP reached the heir.

## Rulings

| proof or test | ruling |
| --- | --- |
| Every disk with a copy is lost | It holds for disks that are lost together. It left out an origin and a keeper that are lost hours apart, which a program could survive, and now does |
| An app lies about mail for a resident of whom no disk has heard | Not refuted. A node could keep some delivered mail, but the liar can push it out. Nobody is told "Delivered" |
| No carrier reaches a restored app's roster | Not refuted, by reading |
| The lying twin's test restarts the origin, where it destroyed it | It is weaker, and stands only on that proof |
| The full relay is emptied by releases, where it was wiped | As strict |
| The fault simulator's audit | Stricter |
| A close follows the copy that a colleague saw | It had been eased to accept any stage. It now stops the mirror too, and asks for the old stage again |
