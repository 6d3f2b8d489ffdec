# A test of "Saved", Family, alerts and triage

A model that wrote none of the code played residents, alerters and dispatchers on real processes, with a build of a106afc4. All links were IP over loopback. It tried no radio, and used the command line and not the page.

## What it found

Each has a script in `checks/bugs`, whose control passes.

| script | what goes wrong |
| --- | --- |
| `two_places_after_home_is_destroyed` | A text that its reader's home has taken is still "in two places" after that home is destroyed. It was lost when the sender's gateway went 20 to 45 s later, and survived at 170 s |
| `cap_update_after_colleagues_empty_update` | Only the app that opens a CAP update with no `info` knows of it. If a colleague opens the next update, residents have the old order beside the new one |
| `cap_cancel_before_empty_update` | A cancellation that is opened before such an update never ends the warning |
| `cap_translated_all_clear_sounds` | If only the English block says `AllClear`, it is dropped, and its translation is issued as a warning. The alerter is cautioned |
| `evacuees_list_misses_changes` | At a host's gateway, `alert list` with a closed app usually ends before the changes come. It missed 15 of 15 |
| `restored_desk_misses_crews_answer` | After a dispatcher's restore, a crew's answer comes as a new call, and is missing from the log of the call that it is about |

These have no script:

- A key's 8,000 bytes an hour apply with no radio too. After 19 alerts of 300 characters, the next timed out and had reached nobody at the alerter's own gateway.
- An evacuee whose home gateway had died got a cancellation about five minutes late. Her card gave the age of its word.
- Once a call has 48 ranks, notes and crews' steps, `crew` still succeeds, but neither the job nor its answers are logged.
- A call that was taken under 0.6.0 has no `taken` event in `call-log`.
- `checks.upgrade` from 0.6.0 had one breach: `sim --health` is gone.

## What held

| what | how it was tried | result |
| --- | --- | --- |
| Texts under faults | 8 runs on a ring of four gateways, each with four random kills, pauses or wipes under load. The senders then left, and one more node was wiped | All 4,272 texts were "in two places", and each arrived once |
| The count | The mirror was killed or paused, the gateway restarted alone, and the app was reopened or moved to the mirror | It fell to one within 12 s |
| A shelter | The reader's last gateway and the sender's were both killed | The text arrived at her home |
| Family | 18 random runs of about 1,500 steps in all, on one gateway: needs, emergencies, check-ins, blocks, and restores and put-backs at both ends | No row lacked a standing need or emergency without a warning. Only 254 steps had a row with no warning, so the test is weaker than its size. Eight more runs, in which both moved among three gateways, had no such row either |
| Evacuees | New alerts, a partial cancellation, an all-clear, and a restart of the host's gateway, with her app running | Each change that concerned her came within seconds |
| A host's alert | It was changed and cancelled after she had gone home, also across a restart of her app | Her app had both |
| All-clears | For one shore, followed by a new warning, and updated by hand | Each was shown as the manual says |
| Many alerts | 45 short ones from one key | Both gateways had all |
| Ranks, notes and crews | A gateway that was killed or wiped, a call that moved, a late colleague, and a dispatcher abroad | Every desk had the whole log |
| An upgrade | Folders and backups of 0.6.0, with texts, calls, needs and an alert waiting | All of it arrived, and a restored reader got the standing needs back |
