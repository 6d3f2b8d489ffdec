# Three waits of emergencies and calls for duty

The check of stalls takes a way to be open if its paths are up. In these cases the modem on it has too little lawful duty left. A model traced the first two from the frames on the air, and reckoned the third from the reserves in `access/duty.rs`. None was changed.

| test | what the modem had | why no rule ends it |
| --- | --- | --- |
| `known_issue_an_emergency_soon_passes_a_relay_that_has_lost_its_record_of_duty` | `radio-3` is the only way, and may send 18 s. It has sent 17.2 s, of which 10.2 s went in the 200 s after the faults ended. The rest is kept for acknowledgements and alerts | It can't know that it did not spend the other 324 s before it lost its record. The last 18 s serve a second loss within the hour |
| `known_issue_an_emergency_soon_leaves_a_modem_whose_duty_is_a_few_frames` | `radio-9` may send 6 s in ten minutes, at 0.3 s or more a frame. With all faults left out of the trial, its hellos and one call in runs of loss have taken 4.4 s. Of the other 1.6 s, 1.25 s is kept for acknowledgements and alerts | The law would allow this emergency, at the price of an alert's one frame or of looking dead. The next would wait all the same |
| `moved_call_waits_for_duty` | Texts leave at least 4.5 s of 36 s, and moves may take half of that | Twelve moves need about all of it, which [once left a new emergency nothing](moves_use_up_emergencies_duty.md). Only shorter moves would do |

The second is seed 69102 with the kind `stalls`. It stalled on each of five throws of the dice, for 127 to 985 s. Four more stalled in a run from seed 69000 that was cut short after 100 seeds or more, and were not traced. Three of those, 69040, 69057 and 69059, have nodes with no record of duty, and waited for 9 to 63 minutes. In 69097 the caller's modem has 1% duty and loses a fifth of its frames.
