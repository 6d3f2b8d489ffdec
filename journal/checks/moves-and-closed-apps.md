# Moves and closed apps

A model that wrote none of them tested the nodes' new rules for sending less or later. It read the code, played stories in the simulator and on the nodes' rig, and ran one upgrade on real processes.

## Found and fixed

| Fault | Before | Fix | Test |
| --- | --- | --- | --- |
| A text that its sender had only brought by waited for half its whole lifetime | At 40 hours old, with the other disks gone, it expired unshown | It waits for half of what is left | `an_old_text_that_its_sender_only_brought_by_is_tried_before_it_expires` |
| A copy counted as having crossed the home at which it waited | A radio-only home was found down and came back empty. Its text was not there an hour later, in 6 of 16 outages | A lone target's loss always counts, which leaves 1 of 16 | `mail_that_is_lost_with_a_lone_homes_disk_is_there_for_a_short_visit` |
| One key could name two homes, which passed its release to each other for ever | 10.9 MB a minute for one release | A release says that a home has passed it on | `a_key_that_names_two_homes_sets_no_release_circling` |
| Emergencies that came by IP put spares on the air with no share | 384 of them took 113 kB in the emergencies' lane | 32 KiB and then 4 B/s, so that 900 make 193 spares in two hours | `a_flood_of_emergencies_for_an_absent_resident_leaves_the_air_to_others` |
| Each batch of notes began at the lowest key, as in 0.4.0 | Five of eight newcomers got no text until a flood of moves ended, after nearly three hours | Batches go round the keys. The slowest takes 23 minutes | `a_flood_of_moves_starves_no_newcomers_note` |
| A foreseen receipt told a visitor's home, her last eight gateways and the relays between which texts were hers | Also texts of which no such node had a copy | Only those that were unsettled when she attached | `a_home_is_not_told_which_texts_its_resident_wrote_on_a_visit` |
| Gossip had changed its form, and IP links had not changed their version | A real 0.4.0 node linked up, and the new one dropped its messages as malformed | Version 6 | The links' test of other versions |

## Held

- Real 0.4.0 nodes left a text and an emergency for a closed resident, and two more for an evacuee at a radio-only shelter. After the upgrade, the origin's disk and then the home's were wiped. All four were shown and settled, and so was a later text.
- With 9,000 evacuees, a text found one whom gossip no longer covers within 2 s: with her home cut off, after a move during a cut, and after her shelter restarted.
- Third copies, a mirror that gives way, the order of texts and the lazier sweep were only read. No fault was seen.

## Bugs that remain

A second model gave each a test that is expected to fail. All proved real, and the first is a loss, though it had been taken for a delay. Each test first plays a control that lacks only the cause.

| Bug | Measured | Control | Test |
| --- | --- | --- | --- |
| A radio-only home's disk is replaced unnoticed after the origin's last probe | A 72-hour text is last probed at 66 hours. After a wipe at 67 it expires unshown, though its origin has it and its recipient is attached | With the disk kept, it is shown | `known_issue_a_text_outlives_an_unnoticed_wipe_in_its_last_hours` |
| After an earlier wipe, mail waits for the next probe | 3.1 to 7.1 hours | With the disk kept, under 10 minutes | `known_issue_a_lone_home_that_is_wiped_unnoticed_soon_has_its_mail_again` |
| A flood of moves holds up the shelter's receipts | 90 minutes, for an hour's flood. The first model saw over three hours | With no flood, 3 s | `known_issue_a_flood_of_moves_holds_up_no_receipt` |
| Attached keys triple a gateway's pools | With 1,210 idle keys, a text waits 9.9 hours behind 590 others | Without them, 3.9 hours | `known_issue_idle_keys_put_no_more_of_a_flood_ahead_of_a_text` |
| An uncovered evacuee's home and all its heirs lose their disks, so mail waits for her shelter's refresh | 25 minutes | If she is covered, 1 s | `known_issue_a_text_finds_an_evacuee_whose_home_and_heirs_are_wiped` |
| A cut in fiber parts her from all of those, and mail from her own side waits | 52 s. When the same cut comes again, 1 s | If she is covered, 1 s | `known_issue_a_cut_holds_up_no_text_on_an_evacuees_own_side` |
| An origin learns only at its first repair that she is beyond the air | None of 20 long texts counts as excess | If she is covered, 17 do | `known_issue_a_burst_for_any_evacuee_beyond_the_air_is_held_to_a_share` |
| Over 8,192 free keys narrow gossip, and it never widens while one linked node stays up | She is still uncovered an hour after every other node was wiped | If the last node is wiped too, she is covered again (tried once) | `known_issue_gossip_widens_once_a_flood_of_keys_is_forgotten` |

The last four run on the nodes' rig, with no modem, so no change to the radio can move them. A node's status doesn't give the breadth of gossip, so the last test reads it from what the origin charges. If that charge is fixed first, the test will need another sign.

## The changed tests

| Change | Ruling |
| --- | --- |
| A restored caller's next words, moved to `kin.rs` | Stricter: it also checks the first desk's thread |
| A call that was taken under version 4, on real nodes | Sound. The old story had deleted the word from every disk. The new one's records are made by the test, and not by 0.4.0 |
| Desks under different releases, and the ids of 0.3.0 | As strict. The stand-in node now helps, but `kin.rs` plays the story on real nodes |
| Trials 54005077, 92000390 and 92000610 | The same trials, which must now pass |
| A file of over a hundredth of a store | Stricter, in time and in size |
| The repair of a wiped mailbox | As strict: each count is one higher, and it now counts the repair itself |
| Mail that outlives two disks | Stricter, with more kinds of mail and of loss |
| Each move is signed once | As strict: every other field must still be equal |
| Foreseen receipts | No test changed. The client's stand-in node ignores the new packet |
