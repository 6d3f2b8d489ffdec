# Eight faults of the roster's first lists

**Found by** a tester, which is a model, on real processes, within an hour of [that change](../traces.md). All were new with it, and no release had them.

| script | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| `lifted_block_cancels_restored_text` | A text to someone who had been blocked and unblocked was cancelled | The first piece cancelled it, and the next lifted the block | A draft is judged as it is sealed | `a_draft_after_a_restore_is_cancelled_only_if_the_rosters_block_still_stands` |
| `send_again_after_report_sends_nothing` | **Send again** sent nothing | The report's line had the label that the new copy gets | A report has a label of its own | The script |
| `slow_gateway_expires_forgotten_text` | A live text was said to have expired | Its expiry was by one slow gateway's clock | It is written by the later of two clocks and read by the earlier, and is at most a lifetime away | `no_one_wrong_clock_brings_a_report_early` |
| `spare_device_reports_delivered_text` | A spare reported what the phone had seen delivered | Only a piece from the same life took a report back | Any later piece does, and an app reports only while it is attached | `a_spare_keeps_no_report_of_what_the_phone_saw_delivered` |
| `forgotten_post_reported_in_private` | A post was reported once for each member, outside its group | A trace named no group | It does, and a post's copies share one report | `a_post_that_her_backup_lacks_gets_one_line_in_its_group` |
| `lists_fill_slow_link` | Each text cost a mirror's link five times its bytes | The whole list went with every change | Lists had a pace, [until the node took that over](delivered_texts_reported_forgotten.md) | The script |
| `text_copy_behind_video_copy`, in CI | A saved text's copy had not reached the mirror after 3 s | A script starts the app for each text, which began the pace anew | The pace was stored, and then taken out likewise | The script |
| `old_gateway_loses_roster` | A gateway of 0.5.0 dropped the rest of the roster | It keeps every list | The whole roster replaces them after each 16 KiB | `the_whole_roster_is_left_again_before_the_lists_can_pile_up` |
