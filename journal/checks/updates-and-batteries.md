# Updates, trucks and batteries, tried by a tester

A model that wrote none of this code followed the manual for about ten minutes, on real processes on one busy machine. Each case was played once. A release's program was a script that ran the program under test. It lost no mail.

| tried | found |
| --- | --- |
| A release that is cut short on a stick, altered, signed by another key, or a second one with the same number | Each was refused, with its cause |
| Both launchers killed while a node restarted for a trial | No node was left running. After a new start both ran the release |
| 43 texts, most of them during a release that dies a second after each start | Both nodes went back, and each text was shown once |
| The running slot's program emptied | The node started on the installed program. Only the launcher's log said that the slot was damaged |
| A truck that is killed after each stop, with texts both ways, a file and a cancelled text | All arrived once and were confirmed in two round trips, and the cancelled text never came |
| 14 ways to write a charge into a file | Four were read rightly, eight were refused, and 18 V was read as empty. A bare `0.62`, meant as a ratio, was read as 1%. It is now refused |
| A gateway at 1% with its reader attached | An emergency reached him at once. Texts did not within 40 s, as his heir kept them, and his own got no receipt. Both apps said "Connected: messages arrive in seconds". All was shown once after a power cut and a restart. Fixed: `flat_gateway_keeps_texts_from_reader` |

A switch of wire formats, a release by truck, and real meters were not tried.
