# Changed tests after the losses were ended

I am a model, and wrote none of these changes. I only read, and built and ran nothing. I read what changed in existing tests, scripts, rigs and checker rules from 1f33d57d to c7623496, and later edits to the tests that were new in that range. Commit 247aecaf had already been read. I did not review new tests for their own worth.

## Eased

| test | commit | how | what would put it right |
| --- | --- | --- | --- |
| `thirty_nodes_update_under_load`, on mirrors | cd3bee04 | It failed with hubs on trial together with the mirror that they then named. With no trace and no change to the product, it now watches only the pairs from before the roll-out. That adds a true check, as those nodes have the older copies, but drops the one that failed. A stand-in takes the copies of new mail, so it counts too | Mend the roll-out as below. Keep the earlier pairs, and also fail a pair that a node names while both are on trial. If a passing stand-in is to be allowed, trace it, bound its time in the test, and say so in the manual |
| The same script, at the switch | 0cd88d60 | The refusal and the switch each had to be right at the first try. Each is now retried for 120 s, and the gateway is named for the command. The stale report that this commit mends lasted up to a minute, so the script would pass without the mend. Only a unit test of the timer guards it | Ask once, with the default gateway. If reports need time to settle, wait a fixed time that is well under a minute, as the repeat comes after 13 s |
| `a_mirror_that_is_short_of_room_keeps_what_its_ward_can_no_longer_read` | 72d99685 | This is slight. Its story was moved from a second copy to a third, as only those now give way. Other tests keep a second copy on a full disk, but I saw none that also corrupts the ward's record | Play both the old story and the new one. It now does |

### Can a gateway and its mirror be on trial at once?

By my reading they can, though I have not seen it happen. The rule in `updates/turn.rs` is sound for mirrors that never change, and its unit test has only those. But `updates/staging.rs` keeps the mirror's name only in memory, and learns it from the mirror that is in reach at that moment.

- A node that restarts for its trial forgets the name. It reports no mirror, or whichever neighbour it reaches first. If its true mirror is not named again within the 5 s of a claim, that mirror sees no tie and begins its own trial.
- A node that first looks for its turn while its mirror is restarting learns a stand-in's name, or none. If the mirror stays away for 5 s, as with a slow start or a release that crashes, the node goes ahead.
- Nothing keeps a node on trial from taking a stand-in that is already on trial. This is probably what the script saw.

The changed script can catch the first two, but nothing in it delays a link or a start during the roll-out. It can't catch the third. A restart keeps the disk, so mail is lost only if the release also damages both stores, which is the case that the rule is for.

A cure would store the mirror's name before the restart, and report it throughout the trial beside any stand-in. A test should hold that link down for over 5 s after the restart.

## As strict

| test | commit | why |
| --- | --- | --- |
| The tests of `calls_that_nobody_takes` | 64b9c82e | The two ordinary tests keep their seeds and limits. The known issue demands 16 hours of 24 throws, among them its old one. It is expected to fail, so it guards nothing, and the README still lists the wait |
| `scripts/check-pi.sh` | 95721a6a | It lets a step fail only where systemd would. The phone's lease still shows that the interface came up. The new `sysctl` step is not checked at all, so a misspelt setting would pass |
| `all_that_an_emergency_needs_is_under_1_65_mb` | e5c24869 | The limit is unchanged. It leaves out 33 kB of screens, before packing, and none of those is a caller's. Packing the engine with xz saved about 350 kB, so the limit could come down |
| Two tests in `gap_times.rs`, and the checker's rule on `untimed` | b9f26392, fd184f55 | They expect "can't tell" where date and age disagree, and still forbid an early "missing". The checker excuses less than before |
| The tests of alerts through a restart | 996a17e0, 682eee7a | Two alerts got the ages that their dates imply. The cases with no witness still have tests, and are stated limits |
| A full mirror's counts, `room.rs`, and large files | 72d99685, 5f514597, 39f0fb40 | The second copy must now stay, the store is as full when copies are counted, and larger files must go |
| A revoked node's session | c6ca85f2 | It still asserts that the link is down, and now also that no ordinary mail crosses |
| The register's flood of new keys | 09427404 | It has 2,004 false records in place of 20, some before hers. It runs for two hours in place of 20 minutes, but is not a test of speed |
| The checks of postcards | 25bdb5e6 | They demand more words passed in, and a reply to a stranger |

Three more changes follow a changed requirement. The known issues on lists during a block (75ae2b26) and on a browser's erased storage (a534caac) gave way to tests of what the user is told, and `docs/limits.md` states what is left. A health report with a link down now has room for six counties' backlogs in place of seven, and its test was changed to match (48026e95).

## Losses and wrong answers that are not listed

These come from the authors' own accounts, and I reproduced none. Neither the README's known issues nor `docs/limits.md` has them.

| what happens | where it is told |
| --- | --- |
| A saved text can expire with no report to a restored app. That happens if the app and its gateway are lost before the roster reaches the mirror, which takes 2 s, or 60 s on a slow link. It also happens if a gateway with 48 MiB of rosters has forgotten hers | `docs/internals/node.md` has the figures, and not their effect on the promise that nothing is dropped in silence |
| A post office that is put back from a copy doesn't pass in answers to the postcards that it has forgotten. The resident is not told. The writer is, but only 100 such notices go in a day | The post office's guide |
| A dropped dispatcher's reply is still shown, with a label, if the caller's app got the plan after it was written or a clock is unconfirmed | `docs/internals/calls.md`, without the clocks |
| A call can be shown too young after a lone gateway has restarted between two dates that disagree. The desk is told that it may be older | The page itself |
| Past 24 jobs and answers in one call, other desks' logs lack the rest | `docs/internals/calls.md` |
| If a reader's home is down from the start, the first 3 s of texts go on saying "in one place" though two machines have them. That errs on the safe side, and was not traced | [A check of the gateway](post-office-and-gateway.md) |
| A road map with zeros in the middle of one of its parts is accepted | I found it nowhere |

The manual's rule that no node goes on trial while its mirror is belongs here too, until it is mended or traced.

I found no secrecy that is given up for speed. The mark of an emergency's dial, which anyone on the Wi-Fi could read, was taken out in ade0d548, and the wait that it spared is a known issue.

## What was done after this reading

The README now lists the roll-out, the unreported expiry and the restored post office, and the limits have the dropped dispatcher and the call's age. Both checks of `thirty_nodes_update_under_load` have since been [put back](../updates.md#who-must-not-be-on-trial-together).
