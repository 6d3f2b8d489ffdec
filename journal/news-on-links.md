# How the nodes' own news shares a link

**The problem.** Registers, mirrors' copies, calls, releases and gossip shared one queue of 16 MiB for each link, at any rate. In trial 103001097 it held 60 KB at 3,200 s and 7.8 MB at 13,200 s, on 9,600 bit/s. Files, alerts and plans all waited for it to run empty.

**What was tried.** A tester, which is a model, switched three changes on one at a time, 6,000 s into that trial:

| change alone | result |
| --- | --- |
| A sync waits twice its measured round trip | The queue drains, and all settles at 7,203 s |
| Files get a share against news | The file crosses in 8 s, and the queue still grows, to 13 MB |
| Lists that a later digest replaces are dropped | All settles at 11,855 s |

All three are in. They end the collapse, but a copy or a call could still wait behind minutes of rightful news, such as a region's gossip after a cut.

**What was added.**

- Each kind of news has its own queue and an equal share, by bytes. A fixed order was rejected without a trial, as copies have no end under steady texting, and would starve gossip.
- Gossip waits with its sender, as one note for each resident, until the link has room. It can't be dropped, as nobody repeats it.
- What a sync repeats is dropped past 15 s of the link, or 64 KiB. A node on the way can't hold its sender back, so this is its only bound.
- Alerts and urgent letters have a window of their own. That of emergencies would have made a link suspect whenever a slow disk held back the answer to an alert.
- An urgent letter takes the earlier ones of its sync along. A sync ignores a batch that has been overtaken, and would wait to repeat it.

**Wrong guesses.** A stick's export was first given a share like any other, and `export_over_slow_link` then ran out of time. So link state, plans and exports still pass files, and an export has 16 shares. And letters first took the link with the least delay, which [may be far slower](bugs/copies_take_slow_backup.md).

**The check.** `harbor faults --with slow-links` slows half of a trial's lasting links and adds hundreds of residents. `news_and_tries_drain_from_slow_links_in_the_calm` plays 20 such seeds, and requires that no link is a quarter full two hours after the faults.

**What is left.** Health records still go only when no other news waits.
