# A lost office, a new terminal and the register, tried by a tester

A model that wrote none of this code followed the operator's guide and used `harbor app register`, on real processes on one busy machine. It then read the register's design as an abused person's advocate would. No person with that training has read it.

## The office and the terminal

| tried | found |
| --- | --- |
| `region recover` with `--destroyed`, and with `--stolen --keep`, in a county with a treaty, a desk and a deputy | The nodes took the new plan and the next, and the desk got a call. After `--stolen`, `treaty --renew` brought the treaty back. No mail was sent across the border |
| The guide's `publish`, on a new computer | It failed for want of an identity. The guide now has `init` |
| The advice that `--stolen` prints | It said to copy the plan in and repeat, which the command refuses once the folder has a key. It now says to start again |
| `replace-key --spare` after a flood | It leaves out the only desk, names it, and points to `recover --destroyed`. That stays, as told below |
| A deputy's key as the operator's key, and as the spare | `sign`, `replace-key` and `recover` refused it |
| A lapsed key, and a new gateway with a name in use | Both were refused, with the cause |
| `terminal --new` behind a masquerading router, in network namespaces | It took 18 s, and a call then reached the desk |
| That link idle for 45 s, and cut in silence just before a call | The node saw the cut 7 s after the call, which arrived within a second of the repair |
| Two deputies whose plans have one serial, in virtual time | The nodes stay split. Open: `known_issue_two_additions_with_one_serial_leave_the_nodes_with_one_plan` |

A flood and a theft leave the same files, so no rule can keep the operator's desk and drop a thief's. A `replace-key` that signed nothing until she had chosen was built, and worked. It was taken out, as release 0.6.0 documents that command as succeeding in such a folder, and `lost_folder_keeps_thiefs_desk` relies on that. `region recover`, which the guide uses, does ask.

## The register

| tried | found |
| --- | --- |
| A second `find`, with no gateway in reach | It gave its old answers as done: a record that had been taken back, and "no record" where there was one. Fixed: `old_look_up_passes_for_answer` |
| 40 records on three gateways, with the poster's gateway wiped and then destroyed | Of 36 look-ups, 35 found their record. The first after the loss timed out at 15 s, and none said "no record" |
| Two of the three gateways gone | 2 look-ups of 8 said "no record so far". The design promises to outlive only one |
| A poster restored from a backup | What she had taken back stayed so. She can't take back what she posted after the backup, as security.md says |
| 16 false records under her number, from 16 keys | Her own is refused at that gateway, and an asker sees only the false ones. Fixed, by having no limit on a name: `false_records_keep_hers_out` |
| 47 ways to save one spreadsheet | All were read or refused with the cause, but for a number written as `8285550134.0`, which became another number. Fixed |
| Numbers that have lost their plus (read from the code, then tested) | `509 3412 3456` and `593991234567` became other numbers. Fixed. So is `33639981234`, and the app asks about eleven digits that may be Brazilian |

## As an advocate

- Posting again with the word's field empty made a hidden record public, and a standing look-up got it at once. The app now refuses that: `update_drops_family_word`.
- security.md did not say that a look-up waits for her, so that taking back comes too late. Nor did it say plainly that a message which she leaves gives her home gateway to anyone who posts under that number. It now says both.
- A volunteer can still list her without consent, and she can neither take that back nor see who looked. Anyone can set dispatchers looking for her with a report. Both are stated there, and an advocate would ask for a way to bar one's own number. Nothing proves whose a number is, so that would also let an abuser bar hers.
