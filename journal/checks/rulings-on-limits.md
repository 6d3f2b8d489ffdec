# Changed tests and rulings on limits, after 0.6.0

I am a model, and wrote none of these changes. I read the tests, scripts, saved trials, checker rules and rigs that changed between cf959e0c and f1366c0c, and each known issue of 0.6.0 that was moved to [the limits](../../docs/limits.md). I built and ran nothing, so every ruling rests on reading. The authors answered some of them at once, and I read those answers too.

## Tests that are eased

| test or rule | commit | how it is eased | what would put it right |
| --- | --- | --- | --- |
| The checker's rule for `untimed`, in `check/src/checker.rs` and `sender.rs` | a7db6c28 | The word is excused if its app is restored anywhere in the timeline, so also before the restore and for mail from after it. It then counts as the overdue label, which lifts the deadline of an expiry even with right clocks and a gateway. No test of the checker has it | Excuse it only after a restore that follows the send, or after a step of a clock. Let it stand for the label only where a clock was wrong or no gateway was in reach. Test both |
| `calls_that_nobody_takes_hold_no_text_up_for_sixteen_hours` | 9a258705, e8718acd | It failed after a change to routing, and became the mean of five seeds. The first form is back, but as an expected failure, and takes 19 hours by its author's count. 0.6.0 passed it, though it failed 2 of 11 other seeds | Trace the wait, and make the first form an ordinary test again. The README lists it |
| `a_file_that_a_gateway_could_never_hold_is_refused_with_a_size_that_goes` | fcae6e5a, 877605f0 | For a store of 4 MiB, its bound fell from 3.5 MB to 2.28 MB. The known issue beside it passes because its file is now refused. The old bound is back as an expected failure | Admit such a file while its recipient can take it. The README lists it |
| `known_issue_lists_agree_during_a_block_with_no_further_post` | a7db6c28, f2994dd5 | It expected its first failure at seed 458, so seeds 0 to 457 had to agree with no further post. Now it plays only 458, and just four other seeds make that demand | Add `0..458` to the seeds of `no_member_stays_marked_as_unaware_because_she_has_blocked_another` |
| `a_link_is_back_soon_after_a_cut_of_any_length` | d5baee4c | Every case now sends a text, though only a satellite link rests. So it no longer times the return of an idle link | Play the idle form too, on fiber for all four cuts and on satellite for the two long ones |
| The script `design_ignores_slow_link` | f1366c0c | Its design may take 700 s, where it had 200. It took 173 s on a busy machine, and once timed out. The verdict that it checks is the same | Time that design against 0.6.0's, to show that the limit hides no slowdown |
| `a_neighbour_of_release_0_3_exchanges_nothing…` | de3b9647 | It no longer requires that such a neighbour is named by its news. That code is gone, and only a hello names one | A sentence in the changelog. Frames on the air need no compatibility |
| `a_file_goes_on_from_the_remnants_of_version_1` | de3b9647, 0c117d50 | It was deleted with two released samples. They are back, and the file must arrive, but it now starts again | Nothing. It costs air and no message, and the changelog says so |

## Tests that were eased, and are as strict again

| test or rule | eased in | how | put right in |
| --- | --- | --- | --- |
| `an_idle_region_leaves_the_radios_silent_through_a_cut` | de3b9647 | Its limit rose from 7.2 s to 10.8 s | e8718acd, which holds all but the new probes to 7.2 s and those to 3.6 s |
| The checker's seating of a hidden gap | e6fc18c4 | It passed over any unanswered send to reach a check-in | f2994dd5, which passes over only stopped posts |
| The check of an upgrade | baeda10b | It excused the loss of `sim --health` | 0c117d50, which brings the flag back |

## Tests that are as strict

| test or rule | why |
| --- | --- |
| Three fault tests of calls, in 1679e414 | The old ones required a staffed desk to keep an untaken call, which was a known issue. The windows are as narrow, and the first old story has a test of its own |
| Saved seeds and trials, now played side by side | They are the same, with the same verdicts. Trial 820093 must now pass |
| `real_storm`, and the checks of stalls and accounts | They only add demands |
| The simulator's host | Its nodes now probe and are told the time, as real ones are |
| The stranger on a shared channel | It always forges, and must do so over 100 times with no text lost |
| Known issues that became ordinary tests | Their stories and assertions stay, but for the file above and the rulings below. The lying twin and the slow sender keep expected failures for the radio. The phone that is put back is tested on an easier story, and its first one is a limit |
| Slow clocks in `blocks.rs` and `gap_times.rs` | The restart that they now have keeps their old input, and the story without it has stricter tests |
| The script `held_text_waits_for_repair`, in f1366c0c | It expected a text from after a block to be folded, which was a known issue. It now requires it unfolded, in the same time |
| `photos_that_can_never_fit…` and `nor_do_they…` | The same misfits are in the store |
| `an_emergency_that_cannot_leave_is_reported_with_its_cause` | A silent reader keeps its premise, and the assertions stay |
| A flood's reports, a colleague's replies, a close in a small store, and two `cap_cancel_for_named_*` scripts | Each asks for more |
| Limits of 256 alerts and of larger rosters | They test the new limit at its edge |
| Import of heights, the watch's "running", CAP's `Test`, and heartbeats on a satellite | The behaviour changed on purpose, and each asserts the new one exactly |
| Three tests of mirrors and rosters of 0.5.0 | They went with the code that spoke to that release |
| `sender_left_recipient_restored`, the plain KISS modem, and an emergency from a block | Each was deleted as an expected failure, and an older test asserts what happens in the same story |
| `.ci/run` and the scripts' runner | The same stages and limits remain. No script that passed on 0.6.0 has joined `open.txt` |
| The rest | New fields, versions and helpers. No file of the generator changed |

## Rulings that are refuted

A ruling holds only for what no program can know or prevent. The new words are true in each of these, but for the one noted, and should stay.

| bug | the cure | the README's sentence | test |
| --- | --- | --- | --- |
| A former alerter at a fast node | The neighbour stays up in that story. Keep its run and uptime with the departure, and place the alert by its count | A former alerter's new alert can sound at a node whose clock was fast when it had the plan, and which has restarted since. | `known_issue_a_former_alerter_cannot_warn_at_a_fast_node_that_was_put_right_in_a_long_outage` |
| A live alert among wrong clocks | Ask a neighbour that stayed up how long the restart took. A CAP alert doesn't get "May still be in force" either | A live alert doesn't sound if several clocks are wrong together and a node restarts before passing it on. | `known_issue_a_live_alert_sounds_though_every_clock_near_its_issuer_is_slow` |
| A gap behind two fast clocks | If they are equally fast, the app says "still on its way" past the expiry, which is false. It knows that the age has a break, and can say that it can't tell | If a sender's and her gateway's clocks are both fast, a gap stays pending past its expiry. | `known_issue_a_gap_is_overdue_on_time_after_an_outage_though_its_sender_and_her_gateway_are_fast` |
| Lists during a block | [The proof](../bugs/lists_differ_during_block.md) covers 11 of its 12 trials. Signed additions would cure the other, at a cost in deniability. I did not trace which sort seed 458 is | If changes to a group cross during a block, the blocked member's list can lack one until the block ends. | `known_issue_lists_agree_during_a_block_with_no_further_post` |
| An erased browser, on a prepared phone | A passkey can keep the identity. The ruling stands for messages and for a walk-up page, which is all that the test plays | A browser can erase a phone's identity and messages. | `known_issue_an_identity_outlasts_a_browser_that_erases_its_storage` |
| The three late expiries, on Linux with no boot in between | The app counts the time since the boot for alerts, and could for messages. The ruling stands for phones and after a boot | A Linux app that is put back, and has no gateway, can't time a message although the time since the boot would tell. | None yet: `known_issue_an_app_that_is_put_back_within_one_boot_reports_an_expiry_on_time` |
| An emergency on a stick, after a restart | The node knew of the copy, and kept that only in memory. Store it. The ruling stands until a restart | After a restart, a node lists an emergency as stuck without saying that it was copied for a stick, which may have delivered it. | None yet: `known_issue_an_emergency_that_was_copied_for_a_stick_is_listed_as_that_after_a_restart` |
| A plain KISS modem, if it is Direwolf | A dialect that asks with `TXBUF:`. The ruling stands for other TNCs | A Direwolf modem on a busy channel can pass its duty, as its node doesn't ask what it still holds. `sign` refuses a new one where the law limits duty. | The deleted `known_issue_a_plain_kiss_modem_on_a_busy_channel_holds_no_frame_that_is_taken_to_have_left` |

At f1366c0c the README lists the first six, and the first five have their tests back. It lacks the last two.

## Rulings that stand

| bug | what I tried | its test asserts |
| --- | --- | --- |
| A text just after an unnoticed cut | No bit leaves the gateway, and to withhold "Saved" saves no text | One machine is said just where the text is lost |
| A disk in memory | No request or timing tells it from a cache with a battery | One machine, whichever it is |
| A restored reader whose sender has left | Whatever opens the text opens it for a thief with the backup | He is told, has no line, and has the text once she is back |
| A close by a former dispatcher | Only a captured gateway could vouch for its date | The call stays shown, and names Maria |
| A block before the roster comes | To hold all mail would silence her for the whole cut | `may_lack_blocks` is set, and clears with the roster |
| An emergency from a block | Every witness is off in its story, and a wrong guess would hide a new emergency | It is labelled and confirmed in both stories |
| A host that reads a walk-up identity | A false host can serve any address, and ask for any passphrase | The warning's words, and that the store can be read |
| Junk from new keys | Shares by address or a proof of work only raise the cost, and slow real newcomers too | Hers is shown within 30 s of the last before it, and all are shown |
| A removed member's accomplice | Any rule that admits his mother admits his own new key | Each member sees both additions, and can remove both |
| A blocked member's probe | To hold the change until another bears it out would misdirect her posts | He learns of it only after she posts, and gets no post |
| A phone put back across an erasure and a restore | A browser has no name for its machine | It steps back, says so, and loses no mail |
| A cancelled text that a mirror sends on, which is new | The mirror has the same input as with no cancel | The gateway drops the copy if it gets there first |

## Gaps in the words and their tests

- The first screen said "If you have started here before, it has" erased the identity. That was false in a private tab or a second browser, and f2994dd5 mends it.
- Most rulings are tested by the engine's or the node's flag. I found no test of the page's words for "May still be in force", a former alerter, a former dispatcher's close, missing blocks, an untimed message or "Not confirmed by".
- The test of junk has no bound in seconds, so it would pass if all 600 emergencies grew slower together.
- A mirror whose disk is really full still gives up its copies, and the app then says "in one place". That left the README, and the limits don't have it.

## What was done after this reading

The lists' seeds, the idle link and the KISS modem's test are back, and the README lists every refuted ruling. The checker now excuses `untimed` only after a restore that follows the send. It still lets that word stand for the label, with right clocks too.
The reader ruled one more change eased: `design_ignores_slow_link` may compute for 700 s, where the rig allowed 200. With 128 scripts at once, 0.6.0 itself took 173 s. Timed once side by side, that design took 187 s of processor time with 0.6.0 and 229 s now, which is not traced.

## The eight refuted rulings, later

Seven were cured, each with a test that failed before. Two remainders were ruled limits again, and a model that wrote neither tried to refute them, by reading.

| limit | what I tried | its test asserts |
| --- | --- | --- |
| Lists during a block | Any word from the blocker's app shows that it runs, and a signed addition can be shown to others. Both buy the cure with secrecy | He is told of everyone whom his posts miss |
| An erased browser, for messages and for a walk-up page | Browsers allow no passkey over plain HTTP, and a passkey holds about a kilobyte | The first screen's words |

A second model read two changes to tests that failed by chance, in 247aecaf, and found both as strict. It also found that the first form of the cure for a revoked mirror did not bind who had revoked whom, which was mended before it landed.
