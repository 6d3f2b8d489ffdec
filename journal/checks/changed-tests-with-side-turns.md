# Changed tests with side turns by default

I am a model, and wrote none of these changes. I only read, and built and ran nothing. I read what changed in existing tests, scripts, rigs and checker rules from 08cc1bb2 to 2c116173, and the older a7abd6af. I compared the sorting of the scripts' helpers (25283188) only by its assertions and waits. I did not review new tests for their own worth.

## Eased

| test | commit | how | what would put it right |
| --- | --- | --- | --- |
| The check of stalls, and trial 7066 | 330b2a58 | The trial was a known issue, and passes only with this change. It is true that a modem with no record may spend a twentieth of its allowance. But the check doesn't ask whether that was spent. It excuses a wait of any length once others on the channel needed a fortieth, whichever nodes they crossed, if either end of the hop lacks its record. That is 9 s of air at 10% duty, and 0.9 s at 1%, which is about one other emergency. It holds for an hour after any emptied or rolled-back disk. The new excuse has no test of its own | Excuse only the time in which that modem's own record shows too little duty for the frame. Until then, list the trial's wait as a known issue |
| `calls_that_nobody_takes_hold_no_text_up_for_sixteen_hours` | 8de4be2c | It demanded 16 hours of each of 24 throws, and now of five: 0, 1, 2, 7 and 9. Three of those failed before, but any change to the air throws other dice, so they are no harder than the rest. With one throw in five late, five pass by luck one time in three. Throws 3 and 4 left with the test of the mean. The known issue is gone from the README, and I found no record of all 24 | Play all 24, or at least record one run of them and keep 0 to 4 as well |
| `a_phone_with_an_emergency_passes_a_crowd_at_the_door` | 4416ddb5 | This is slight. The known issue allowed two turns of 16 phones. Its successor allows the time of 200, as 128 with passes go first. It uses real link ends, but its own copy of the gateway's loop | State the 128 as a limit, and bound the test by that |
| `mail_takes_the_twin_with_the_best_signal` | be499135 | This is slight, and the test was new. The best twin was one step better and was taken at once. It is now six steps better, and has a minute. It gained the texts' lane | Keep a case at the least difference that routes should heed |

## Unsure

`mirror_goes_on_trial_with_its_ward` got another story in a944756a, whose message doesn't say why. It held the link to the mirror down across the restart, as the last reading had asked. It now has the gateway name another mirror, with that link up. Both stories are sound, and neither covers the other, so both should be played.

## As strict

| test | commit | why |
| --- | --- | --- |
| `thirty_nodes_update_under_load` | f5520237 | It has back all that cd3bee04 and 0cd88d60 took. It watches the named mirrors as well as the earlier ones, and tries the refusal and the switch once each, with the default gateway. The command itself now waits up to 10 s for reports |
| The audit of shed calls | 9141dff9 | Some synced disk must still hold the call or its shed form, with the same words. It accepts that form for any mailbox, where a dispatcher's would do, so only the check of unshown calls would catch one that was shed to a resident |
| The rule on second disks | 15f3954e | The rule already excused a stopped node, and the simulator had made a paused one look as if it worked. No limit changed |
| The test of a dark home | a69b566f | It is stricter, as no deputy can now take the emergency. Its limits and seeds are the same |
| `moved_call_waits_for_duty` | 8de4be2c, a9aca554 | It has twelve calls in place of six, and 100 s in place of 180. It is expected to fail, so it guards nothing. I can't tell whether the duty would let any program pass it. A test in virtual time still demands all of six calls |
| The two-hour texts | see `seeds.rs` | Seed 500015 must now pass. The other two are still known issues, and the README lists both. Trial 500161 is played with 16 throws in place of its own, and a cure must pass them all |
| The links' test backlog | 4e3982ee | It now keeps to the size that `Backlog::take` has always promised |
| Two tests of the planner | 304baf40, 22e19272 | They turn side turns off, which is the region that they had. Their assertions are the same. Neither a tight budget nor a faster tuning is now tested with the default |
| The radio's tests of side turns | ac982e76 | The design changed, as urgent mail no longer stays at the home rate. News must now stay there, and a recalled sender must leave the side frequency. The two tests of masts moved with their limits, and gained inward backlogs |
| Two deleted tests of the inbox | 4416ddb5 | They tested a door that is gone. New tests demand that 5,000 phones get in at the node's pace with one handshake each. None holds a pass until the proof, as the gateway does |
| The limit on deposits | c9097026 | It asserts 64 MiB in place of 48, and who must give way. That follows the product, which may no longer forget a list |
| Postcards by SMS | 60c7e4e8 | An answer now needs its code. The scripts also demand that a held text arrives, and that another does not |
| The deputies' additions | see `deputies.rs` | The old case of two deputies must now pass. The new known issue is another case, and the README lists it |
| The switch, the turns of a roll-out, and the full mirror | 694f4e26, f5520237, 3429e196 | Each demands more than before. The mirror's story has its second copy back |
| Side turns, fades and stalled texts in the checker | a7abd6af | An emergency still has 60 s, and a way must be crossed in 20. Any fade closes a way, even one of 3 dB, but only the new trials have fades. A jammer excuses nothing |

4c04deb0 changes a benchmark and no test. Its callers no longer wait behind its other apps, which is fair, but their times can't be compared with earlier ones.

## What a spare key can't know

I could not refute the limit in 905e2b18. After a flood and after a theft, the command gets the same things: a spare key with no desk, and a plan in which the operator's key lists one. A thief with the folder can sign all that the operator can. Only another secret, or a spare that is made again, could tell them apart. `flooded_office` asserts the words of `sign` and `recover`. I found no test of what `replace-key` says.

## Losses, wrong answers and leaks

I reproduced none of these.

| what happens | where |
| --- | --- |
| A listener on the Wi-Fi can tell for certain which phone in a crowd has an emergency. While others wait, an ordinary knock is always answered with a wait in clear before its handshake. An emergency's knock is answered with the handshake alone. `security.md` says that others are let in soon by chance | `await_pass` in `arrivals.rs` |
| A gateway with no room forgets a list. When its resident is restored elsewhere, it tries to mail each page, and forgets the page even if that fails. Her restored app then never learns of those texts, nor of their expiry | `mail_deposits` in `mailed_deposits.rs` |
| Anyone can be offered as the reader of a stranger's SMS without writing to that number. A reminder that claims a sent postcard is believed, under any name. The office then offers that name first for a text with no code. Before, the number's owner would have seen a postcard | `recall` in the post office's `postcards.rs` |
| A cancelled text can come back from the mirror. It is cancelled while its roll is under way, and the roll's answer passes for word that the mirror has dropped it. The link must then fail and the gateway restart again before the removal crosses | `expand` in `rolls.rs` |

I found nothing in standing leave, shared syncs, shed calls or heralds. Of heralds I read only the choice and the turn.

## What was done after this reading

The excuse for a lost record of duty is gone, and trial 7066 is a known issue again. All 24 throws are played. The door's test allows no waiting phone ahead of an emergency, though the 128 that have passes still go first. An emergency's twin is tested at one step of signal again.

The first story of `mirror_goes_on_trial_with_its_ward` was replaced because it passed on the unfixed program. The second fails there.

The four finds are mended. Three have tests that failed without their cures. The test of the roll passes either way, so no story is known in which that text came back.

Two later changes have had no second reader. The phones' tests now pass over Firefox's own report of an engine's download that a reload cuts short. `moved_call_waits_for_duty`, which is expected to fail, gives its texts longer to spend their duty.
