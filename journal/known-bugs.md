# The faults that were on record at 0.5.0

A model gathered 99 faults from the journal, the docs and the tests, and ran nothing. Another then tried to reproduce those that had no test, worst first, and gave each its state.

| state | meaning |
| --- | --- |
| Open | Its test shows it, and is expected to fail |
| Not reproduced | The row says what was tried |
| Fixed | Its test passes. A fault in the docs has none |
| Limit | [The limits](../docs/limits.md) have a proof that no program can do better, which the first model failed to refute |
| Excepted | [The page on security](../docs/reference/security.md) excepts it from the promises |
| No bug | The row says why |
| Speed work | [The page on performance](../docs/performance.md) has its figure |

A state that says "in 0.7.0" was open in 0.6.0, and its note tells of the fault as it was then. [The README](../README.md#known-issues) lists all that is open today. A file in [bugs/](bugs) may call its bug open, as it was when that was written.

Writing a test was no attempt at a fix. Several tests of clocks and restores ask for what the app can't tell from today's inputs, beside a plain test of what it does instead. A cure must bring it further evidence, and the test's stand-in for the network must then carry that.

## Losses

| fault | state | test | notes |
| --- | --- | --- | --- |
| `a_message_that_could_arrive_is_shown` | Fixed | `the_trials_that_once_stranded_mail_pass` | That test plays trial 103001097, which has passed since c398ad02. |
| `a_saved_message_is_shown_in_a_trial_with_borders` | Fixed | `hung_mirror_drops_last_copy` | [Its own file](bugs/hung_mirror_drops_last_copy.md) has the cause. |
| `saved_on_one_disk_after_250_ms` | Limit in 0.7.0 | | Just after a gateway's only link is cut, "Saved" can mean one disk, so a text is lost if that disk goes too and its sender stays away. A second reader, which is a model, failed to refute [the proof](bugs/saved_on_one_disk_after_250_ms.md). |
| `every_disk_with_a_copy_is_lost` | Limit | | Nothing survives that could deliver the message or tell of it. |
| `revoked_mirror_and_wiped_ward` | Fixed | `mail_outlives_a_gateway_that_is_wiped_while_its_mirror_is_being_revoked` | [Its file](bugs/revoked_mirror_and_wiped_ward.md) has the cure. |
| `mirror_copy_gone_past_4_mib` | Fixed | `a_video_outlives_its_gateway_though_its_mirrors_disk_has_filled` | [Its own file](bugs/mirror_copy_gone_past_4_mib.md) has the cause. |
| `resubmitted_text_has_no_mirror_copy` | Fixed | `resubmitted_text_has_no_mirror` | [Its own file](bugs/resubmitted_text_has_no_mirror.md) has the cause. |
| `sender_left_recipient_restored` | Limit in 0.7.0 | | If a reader restores an older backup, a saved text that needs a later key never opens unless its sender's app runs again. A second reader, which is a model, failed to refute [the proof](bugs/sender_left_recipient_restored.md). |
| `lying_twin` | Fixed | `a_lying_twin_destroys_no_*` | A changed app that shared another's mailbox could claim their text at a wiped home. [Its file](bugs/lying_twin.md) has the cures. |
| `cancelled_check_in_takes_both` | Fixed | `cancelled_check_in_takes_both` | [The replaced check-in comes back](bugs/cancelled_check_in_takes_both.md). |
| `store_in_memory_says_saved` | Fixed | `image_in_memory_says_saved` | [Its own file](bugs/image_in_memory_says_saved.md) has the cause. |
| `browser_evicts_identity` | Fixed | `phones/passkey.test.js` | A browser can erase a phone's identity and messages. A passkey now keeps a prepared phone's identity, and the rest is a limit. |
| `two_lives_share_a_key` | Fixed in 0.7.0 | `the_texts_of_any_number_of_lives_open_without_their_sender` | One time in 65,536 where two copies of an app use one number, a text doesn't open until its sender returns. No fix was tried. Each further bit would only halve the chance. |

## Wrong answers

| fault | state | test | notes |
| --- | --- | --- | --- |
| `a_gap_before_a_replaced_check_in_is_settled_soon_after_its_expiry` | Fixed | `the_trials_that_once_stranded_mail_pass` | That test plays trial 104001930, which had [this cause](bugs/gap_behind_replaced_check_in.md). |
| `impossible_date_alert_sounds_stale` | Limit in 0.7.0 | `an_alert_with_an_impossible_date_says_that_its_time_is_unknown_until_its_alerter_stands_by_it` | An alert that was issued on a reset clock with no gateway sounds as new, however long its app was then closed. A second reader, which is a model, refuted the proof that no cure exists. [The limits](../docs/limits.md) name the cure, which is not built. |
| `corrected_alerter_ends_early` | Limit in 0.7.0 | `an_alert_that_may_end_early_by_a_lag_that_no_gateway_saw_may_stand_until_its_alerter_dates_it_anew` | If an alerter's clock is a little slow, and is put right while an alert waits for a gateway, that alert ends early by as much. A second reader, which is a model, refuted the proof that no cure exists. [The limits](../docs/limits.md) name the cure, which is not built. |
| `reopened_gap_missing_at_once` | Fixed | `a_gap_is_not_missing_early_because_another_copy_wrote_with_a_short_lifetime` | [Its own file](bugs/reopened_gap_missing_at_once.md) has the cause. |
| `lists_agree_during_a_block_with_no_further_post` | Limit in 0.7.0 | | If changes to a group cross during a block, a member's list can lack one until the block ends, and his posts then miss anyone whom it added. |
| `false_gap_for_replaced_check_in` | Fixed | `replaced_check_ins_leave_no_gap_among_the_texts_of_two_lives` | [Its own file](bugs/false_gap_for_replaced_check_in.md) has the cause. |
| `gap_pending_behind_undated_text` | Limit in 0.7.0 | `a_gap_is_not_said_to_be_on_its_way_past_its_expiry_though_its_sender_and_her_gateway_are_fast` | If a sender's and her gateway's clocks are both fast, a gap stays pending past its expiry, by up to the time for which nodes were off. |
| `put_back_caller_split_call` | Fixed in 0.7.0 | `a_put_back_callers_call_is_whole_at_a_desk_that_no_quick_link_reaches` | It is [fixed where quick links join the desks](bugs/put_back_caller_split_call.md). By radio, the second desk still lacks her first words. |
| `slow_dispatcher_keeps_calls_apart` | Fixed | `a_closed_call_stays_apart_from_her_next_though_its_dispatchers_clock_is_wrong` | [Its file](bugs/slow_dispatcher_keeps_calls_apart.md) has the cause. |
| `untraced_gaps_after_restores` | Not reproduced | `a_restored_sender_leaves_no_gap_once_all_that_she_sent_has_come` | Two gaps had stayed in one random story on an older build. None did in 2,000 seeded stories of a restored sender. |
| `expired_or_missing_early_by_two_clocks` | Fixed in 0.7.0 | `a_sender_who_is_a_day_slow_with_their_gateway_has_no_gap_called_missing_early` | If a device's and its gateway's clocks are wrong together, a script's line can say `expired` or `missing` for a live message. The test shows `missing`. |
| `text_after_block_is_folded` | Fixed in 0.7.0 | `a_slow_senders_text_from_after_a_block_is_not_folded` | A text that was written after an unblock is folded, with no sound, if its sender's clock is slow. |
| `closed_call_returns_as_open` | Fixed | `a_phone_out_of_a_drawer_brings_no_closed_call_to_another_desk` | Gateways keep a closed call's marks until they need the room. |
| `live_alert_does_not_sound` | Fixed in 0.7.0 | `a_live_alert_sounds_though_every_clock_near_its_issuer_is_slow` | A live alert is listed as expired, and doesn't sound, if several clocks are wrong together and a node restarts before passing it on. |
| `refused_draft_was_sent` | Fixed | `a_file_that_an_earlier_life_sent_is_not_called_refused` | The app asks the gateway that has its roster. With that out of reach, [the limit](../docs/limits.md#backups-and-devices) holds, and a refusal says that the file may have gone. |
| `resubmitted_emergency_unlisted` | Fixed | `an_emergency_that_was_handed_in_again_is_reported_once_it_has_left_for_a_relay` | [Its own file](bugs/resubmitted_emergency_unlisted.md) has the cause. |
| `evacuees_emergency_unlisted` | Fixed | `an_emergency_for_a_cut_off_shelter_is_reported_though_another_shares_the_mailbox` | [Its own file](bugs/evacuees_emergency_unlisted.md) has the cause. |
| `stick_copy_raises_stuck_warning` | Fixed where IP reaches the node | `carried_emergency_stays_stuck` | A node with no links can't know that a stick has delivered its copy, and still warns. |
| `planner_verdict_rests_on_chance` | No bug | | The planner plays further storms until its verdict is clear, and otherwise says that chance could still turn it. |

## Secrecy

| fault | state | test | notes |
| --- | --- | --- | --- |
| `stolen_alerter_key_cancels_any_alert` | Excepted | | It takes a stolen key, and colleagues must be able to end each other's alerts. |
| `shared_channel_key_is_public` | Fixed | `a_strangers_frames_are_turned_away_on_a_shared_channel` | [Its own file](shared-channel-keys.md) has the cure. |
| `strangers_link_begins_a_call` | Fixed | `phones/visits.test.js` | [Its own file](bugs/strangers_link_begins_a_call.md) has the cause. |
| `false_version_gets_the_call` | Excepted | | It takes a false hotspot, and the dialog warns that the gateway can read the call. |
| `host_reads_foreign_walk_up_identity` | Limit in 0.7.0 | | A host that alters its page's code can take a walk-up identity from another region that serves the same address. No page can hide its storage from its own origin, and a false hotspot can serve any port. |
| `captured_node_sounds_old_alert` | Excepted | | It takes a captured node, and the app says that the alert may have expired. |
| `captured_node_holds_call_or_mail` | Excepted | | It takes a captured node, which can drop whatever it holds. |
| `gossip_widens_once_a_flood_of_keys_is_forgotten` | Fixed | `gossip_widens_once_a_flood_of_keys_is_forgotten` | [Its own file](bugs/uncovered_evacuees.md) has the cause. |
| `short_junk_delays_new_keys` | Limit in 0.7.0 | `a_newcomers_emergency_waits_no_longer_than_the_short_ones_from_new_keys_before_it` | A flood of short junk emergencies delays real ones from new keys at the same gateway. It took 43 s behind 599. A node would see the same bytes from as many real newcomers. |
| `removed_member_returns` | Limit in 0.7.0 | `a_removed_member_returns_through_someone_whom_he_adds_meanwhile_only_in_plain_view` | A removed member can get back into a group through an accomplice, in plain view, while one member has yet to hear of the removal. No fix was tried, as an honest addition that crosses the removal looks the same. |
| `blocked_member_probes_blocker` | Limit in 0.7.0 | `a_blocked_member_learns_that_his_blocker_took_a_change_only_once_she_writes_to_the_group` | A blocked member with a changed app can learn whether his blocker took his change to a group. A second reader, which is a model, failed to refute [the proof](bugs/blocked_member_probes_blocker.md). |
| `blocked_senders_emergency_shown` | Limit in 0.7.0 | | An emergency that was written during a block, and first arrives after it, is shown with a label. |
| `no_forward_secrecy_for_calls_or_early_texts` | Excepted | | It takes a stolen key, and forward secrecy is promised for neither. |
| `first_backup_adopts_thiefs_key` | Fixed | `bare_key_adopts_thiefs_key` | [Its own file](bugs/bare_key_adopts_thiefs_key.md) has the cause. |
| `dropped_desk_listed_again` | Limit | | Release 0.3.0 kept no record of the removal, and `sign` says that the dispatcher is new. |

## Crashes and hangs

| fault | state | test | notes |
| --- | --- | --- | --- |
| `own_videos_block_each_other` | Fixed | `own_videos_block_each_other` | [Its own file](bugs/own_videos_block_each_other.md) has the cause. |
| `flapping_links_multiply_backlog` | Not reproduced | `links_that_keep_flapping_do_not_multiply_a_backlog` | A ladder of 8 nodes at 64 kbit/s had 3,000 texts, and all 10 links flapped for 15 minutes. It held at most 5,183 bundles. The run on 750 processes was not repeated. |
| `bulk_never_reaches_radio` | Fixed | `a_large_file_passes_to_the_radio_of_a_store_that_has_no_room_for_texts` | [Its own file](bugs/bulk_never_reaches_radio.md) has the cause. |
| `a_file_that_is_admitted_for_a_small_gateway_waits_there_for_its_recipient` | Fixed in 0.7.0 | `a_file_that_is_admitted_for_a_small_gateway_waits_there_for_its_recipient` | A file that is nearly as large as its recipient's gateway's store arrives only while they are attached and the node before is up. |
| `store_full_of_absent_mail` | No bug | | A full node refuses new mail and says so, as the only other choice is to drop saved mail. |
| `repair_circles_three_gateways` | Open | `known_issue_mail_that_waits_for_duty_does_not_go_round_its_gateways` | Mail that waits for duty can pass among a channel's gateways every 15 s, which costs writes and no air. |
| `only_device_steps_back` | Limit in 0.7.0 | `an_app_that_steps_back_for_a_life_that_it_has_forgotten_says_so_and_loses_no_mail` | It is [fixed for laptops](bugs/steps_back_for_forgotten_life.md). A browser has nothing that marks its machine and that a copy would lack. |
| `same_site_empties_every_worker` | Open | `same_site_empties_every_worker` | If an upload of the same site stops with no whole copy of its service worker, a prepared phone that looks then can't open with no internet. A second reader, which is a model, failed to refute [the proof](bugs/same_site_empties_both_workers.md). |
| `chromium_drops_worker_on_full_disk` | Limit | | The browser runs none of the product's code. Its expected failure was not put back. |
| `a_newer_tab_gets_the_app_from_one_that_is_suspended_untold` | Open | `known_issue_a_newer_tab_gets_the_app_from_one_that_is_suspended_untold` | Outside Chromium, **Use it here** can't take over from a suspended tab, which must be closed by hand. |
| `design_never_ends` | Speed work | | It is the planner's run time at 5,000 nodes. |
| `killed_sign_leaves_files` | Fixed | `the_next_command_clears_away_the_drafts_of_one_that_was_killed` | 9c85fff5 had fixed it before 0.5.0. |

## Broken promises

| fault | state | test | notes |
| --- | --- | --- | --- |
| `any_one_disk_is_overstated` | Fixed | `a_photo_gets_a_copy_across_a_slow_link` | [Its own file](bugs/text_copy_behind_video_copy.md) has the cause. |
| `forgotten_message_expires_in_silence` | Fixed | `a_restored_sender_is_told_of_a_lost_text_that_her_backup_lacks` | Its gateway keeps a sealed list of her latest 64 unconfirmed messages. |
| `group_post_has_all_five_promises` | No bug | | Nothing is lost, and the gap in the group says that it may be for either conversation. |
| `call_promise_narrowed` | Not reproduced | `a_call_goes_on_while_only_a_dispatchers_app_has_it` | With the desk's gateway, its mirror and the caller down, the call went on once the dispatcher's app had another gateway. |
| `texts_refused_over_share` | No bug | | The sender is told, nothing saved is lost, and the share keeps room for others. |
| `calls_keep_72_hours` | Fixed | `a_call_has_the_lifetime_that_its_region_sets` | [Its file](bugs/calls_keep_72_hours.md) has the cause. |
| `plain_kiss_passes_duty` | Refused | `a_plain_kiss_modem_is_refused_where_the_law_limits_duty_unless_the_operator_accepts_it` | A plain KISS modem on a busy channel can pass its duty, so `sign` refuses one where the law limits that. [The limits](../docs/limits.md) name a cure for Direwolf alone, which is not built. |
| `slowest_texts_worse_than_before` | Speed work | | Those texts wait for a full channel. |
| `emergency_slowdown_understated` | Fixed | | The page on performance gives both sets of seeds. |
| `late_folder_misdescribed` | Fixed | | The page on testing says which trials must pass. |

## Delays

| fault | state | test | notes |
| --- | --- | --- | --- |
| `a_trial_with_borders_settles_within_a_day` | Fixed | `two_nodes_of_a_channel_agree_on_the_exit` | [Two nodes disagreed about the exit](bugs/exits_disagree.md). |
| `a_text_arrives_within_a_calm_day` | Open | `known_issue_a_text_arrives_within_a_calm_day` | A slow link that opens for only 15 s at a time carries a third of its rate, so in one fault trial mail arrives over a day after the last fault. |
| `a_megabyte_crosses_its_windows_within_a_day` | Open | `known_issue_a_megabyte_crosses_its_windows_within_a_day` | In one fault trial, a megabyte takes 28 hours to cross its links' windows. |
| `a_trial_settles_only_after_more_than_a_day` | Open | `known_issue_a_trial_with_many_restores_settles_in_half_a_day` | After many restores on a channel of 100 frames an hour, receipts can wait for about a day. A fix for scarce channels left it at 21 to 26 hours. |
| `a_home_that_is_wiped_with_its_relay_soon_has_its_mail_again` | Fixed | `a_home_that_is_wiped_with_its_relay_soon_has_its_mail_again` | [Its file](bugs/wiped_home_waits_for_probe.md) has the cause. |
| `a_home_that_is_wiped_while_its_origin_is_off_soon_has_all_its_mail_again` | Fixed | `a_home_that_is_wiped_while_its_origin_is_off_soon_has_all_its_mail_again` | [Its file](bugs/wiped_home_waits_for_probe.md) has the cause. |
| `a_ferry_that_lies_long_in_port_for_the_first_time_keeps_its_route` | Open | `known_issue_a_ferry_that_lies_long_in_port_for_the_first_time_keeps_its_route` | A ferry that has lain in port for over a period may sail empty once. |
| `forged_heartbeats_keep_no_text_on_a_cut_link` | Open | `known_issue_forged_heartbeats_keep_no_text_on_a_cut_link` | Forged keepalives keep texts on a cut link for 30 s. |
| `idle_keys_put_no_more_of_a_flood_ahead_of_a_text` | Open | `known_issue_idle_keys_put_no_more_of_a_flood_ahead_of_a_text` | Idle keys at a gateway enlarge a flood's share of the air, so that a text behind it can wait 10 hours instead of 4. |
| `a_flood_of_moves_holds_up_no_receipt` | Open | `known_issue_a_flood_of_moves_holds_up_no_receipt` | While keys move between shelters faster than the air can tell of them, those shelters' receipts can wait for hours. |
| `a_burst_for_any_evacuee_beyond_the_air_is_held_to_a_share` | Open | `known_issue_a_burst_for_any_evacuee_beyond_the_air_is_held_to_a_share` | With over 8,192 evacuees, a first burst of texts for one whom only the air reaches can be charged to no share. |
| `a_text_finds_an_evacuee_whose_home_and_heirs_are_wiped` | Fixed | `a_text_finds_an_evacuee_whose_home_and_heirs_are_wiped` | [Its own file](bugs/uncovered_evacuees.md) has the cause. |
| `a_cut_holds_up_no_text_on_an_evacuees_own_side` | Fixed | `a_cut_holds_up_no_text_on_an_evacuees_own_side` | [Its own file](bugs/uncovered_evacuees.md) has the cause. |
| `unlisted_hotline_receipts` | Speed work | | By reading, the receipts need three times the air that is kept for them. |
| `slow_calls_on_shore_and_mesh` | Speed work | | It is a missed speed in a storm, and was not traced. |
| `busy_desks_channel_is_full` | Speed work | | The channel is full. |
| `fiber_valleys_after_wipes` | Speed work | | News of links is paced to spare the air. It was not traced again. |
| `answers_do_not_go_round_a_county` | Fixed | `a_homes_answer_goes_round_a_county_that_passes_nothing_on` | [Its own file](bugs/answers_do_not_go_round_a_county.md) has the cause. |
| `storm_refuses_four_times_as_many` | Speed work | | Each sender is told, and no emergency is refused. It was not traced. |
| `moved_members_do_not_fall_back` | Fixed | `radios_that_a_split_moves_to_a_dead_tuning_fall_back` | [Its own file](bugs/moved_members_do_not_fall_back.md) has the cause. |
| `emergency_for_a_dark_home` | Not reproduced | | In simulated storms, a few emergencies for residents whose homes were dark took up to 43 minutes. In 32 stories of eight nodes, with the reader's home dead, the slowest took 51 s. The storms were not played again, so it still counts as open. |
| `gateway_dies_with_its_mirror` | Fixed | `the_texts_of_a_gateway_that_dies_with_its_mirror_keep_their_place` | [Its file](bugs/gateway_dies_with_its_mirror.md) has the cause. |
| `wiped_node_sends_no_texts` | No bug | | A node that has lost [its record of airtime](duty-record.md) can't know that more would be legal. |
| `restarted_relay_loses_shadows` | Fixed | `the_hop_before_sends_on_what_a_relay_held_that_is_wiped_and_soon_back` | [Its own file](bugs/restarted_relay_loses_shadows.md) has the cause. |
| `text_lost_twice` | Fixed | `a_text_that_is_lost_twice_unnoticed_soon_comes_again` | That is where a node's hellos were lost. A loss that nothing at all shows still looks like a closed app. |
| `restored_elsewhere_cannot_read` | Open | `known_issue_a_restored_app_soon_reads_a_newer_contact_though_no_disk_with_the_roster_is_left` | An app that is restored with no copy of its roster in reach takes 6 hours by radio to read a contact whom its backup lacks. |
| `text_round_a_dropping_county` | Fixed | `a_text_soon_goes_round_a_county_that_passes_nothing_on` | [Its own file](bugs/text_round_a_dropping_county.md) has the cause. |
| `crowd_slow_to_leave_dead_hub` | Fixed | `a_crowd_soon_leaves_a_dead_hub` | [Two fixes](bugs/crowd_slow_to_leave_dead_hub.md) failed, and [stalls](stalls.md) has the cure. |
| `town_on_one_channel` | Speed work | | The channel is full. |
| `saved_takes_55_s` | Speed work | | The machines were too small for the burst. |
