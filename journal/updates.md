# Updates with no outage

## The problem

A model that tried 0.6.0 as a county's engineer found that a security fix needs SSH or a visit to each of 600 nodes. Releases with different wire versions don't talk, so it also meant an outage for all, and a node that was missed stayed cut off.

## The choices

Only the chosen design of each row was built. The sizes are from an earlier trial on 0.3.0 and 0.4.0.

| question | chosen | ruled out, and why |
| --- | --- | --- |
| What spreads? | The whole program, deflated, in pieces that the signed head vouches for | A patch was 6.35 MB against 15.8 MB with `zstd -19`, but it needs the exact program before it, which a node that has missed a release lacks. Even the patch needs 45 hours at 3 kbit/s and 10% duty, so no program goes by radio |
| By which protocol? | A frozen one on its own connection | Bundles or news would have had queues and priorities for free, but they are just what a switch changes. Keeping each old protocol doubles the tests with every release |
| What is signed? | A number that must rise | TUF's metadata expires by the clock, which a Pi loses without power |
| Who directs a roll-out? | Nobody. Each node goes by the health reports | A director's island would be the only one to roll out, and the key would have to be online |
| How do a gateway and its mirror keep apart? | A claim in the report, 5 s for a rival's to arrive, and a rank to break ties. See below for who is a rival | A fixed order over all heirs makes chains of dozens of trials, and waits for nodes that are still fetching |
| Does the launcher stay? | Yes, and the node tells it that it lives | One that only `exec`s needs systemd to notice a hang. One that stays only for the trial costs each node a second restart |
| How does the word reach a radio? | In a plan, which already spreads there as a small difference | A new kind of news would have repeated that work |
| What does the word name? | Wire formats from a number on | A word for one release strands the node that was off for two, and the one that went back |
| Who checks a phone's new app? | The service worker, with WebCrypto's Ed25519 | An earlier trial found that Chromium takes no new service worker with its origin down, so the checker can't be part of what is replaced. The engine could check it in older browsers too, but is itself replaced |

A report that came within 4 s of the one before was dropped as older, as ages are rounded up. The script for a crashing release failed on its first run, and that is the likely cause. Serials now order such reports.

## Who must not be on trial together

At first each node named its mirror in its report. The test of thirty nodes failed one run in six with a hub and its mirror on trial, which I wrongly took for a passing choice. A reader found the cause: the name was only in memory, so the restart for the trial replaced it, while the first mirror still had the copies. A node may also have several holders at once.

| option | outcome |
| --- | --- |
| Keep the name on disk | It covers neither a second holder nor one that is chosen during the trial |
| Wait for all 16 heirs and all neighbours | It needs no memory, but I reckon that 30 nodes would go almost one by one. Not built |
| Wait for neighbours, holders and wards, and give new copies only to neighbours while on trial | Chosen. The plan names the neighbours, and a holder knows its wards from its disk |

Thirty nodes with trials of 2 s now roll out in 156 and 201 s in two runs, and the whole test passed ten times in ten, in 188 to 226 s. The cost is that a node on trial whose neighbours are all full keeps new mail on one disk, and says so.

The same test's switch failed because the command asks whichever gateway hears the most. That one could be a few links behind the one that had just shown every node ready, and it named nine spokes of two hubs as lacking. The command now looks again for up to 10 s while a linked node is behind.

## The phone among thirty nodes

That test has a prepared phone in Chromium. It is prepared before any node runs, is given a text to send, and is closed while both releases go round and mail gathers for it. It then opens with its site gone, takes the second release's app from a gateway, and starts again. Each text must be shown once and in order, both ways. With it the test passed eleven times in eleven, in 229 to 457 s at loads of 100 to 570 on 32 cores.

The scripts' rig already drove Chromium, so the phone joined the story there. Moving the story to the page's tests would have needed a second rig for thirty launchers.

A phone asks for an app only as it connects. One that stays attached while its gateway ends a trial gets the app at its next connection, so the test opens the phone after every node runs the release.

## Stored formats

The old program gives the launcher the types of record that it reads, and the new one's store stops the process sooner than write another before the trial is over. I ruled out going back to a snapshot, which loses the mail of the trial, and a dry run on a copy, which needs twice the disk and sees only the first writes.

## What is not proved

- In CI the program after a switch is a copy that derives other keys for links and radio frames. One that was built with both wire versions raised passed the same script once. No test changes the app link's version or the plan's.
- Only the log's records are guarded on trial. For the log's own version and the small files beside it, the rule binds whoever changes one.
- Nothing has run under systemd or on a Pi.
- The limits of the roll-out (three first, two failures, a fifth) are guesses.
