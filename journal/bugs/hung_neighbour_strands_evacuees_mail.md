# Mail doesn't find an evacuee after a disk has hung beside her lost county

**Found by** the fault simulator, with seed 913551 and borders. It is fixed. Version 0.5.0 delivers the same trial's text after 19 minutes.

**How it shows.** A county's only gateway, gateway-0, is destroyed. It had links to gateway-1 and gateway-2, each in another county. A text for its resident is saved at gateway-1, where one write then hangs for 600 s. She attaches in a county that is no neighbour of hers. The text is never shown in 71 hours, though its sender stays attached and a way leads to her.

**Cause.** Mail that a neighbour had refused was turned back to its keeper, whatever its course had become since. The hung disk's refusal outlived the hang, so each later turn to an heir was undone at once. In seeds 911922 and 913223 the same rule turned a spare for the refuge back to the relay that had made it, which made another: one relay held 65,645 bundles.

At first the cause was not found, and these changes to the shrunk trial only narrowed it down. Each was played for 5,000 or 6,000 s.

| change | the text is delivered |
| --- | --- |
| No write hangs | Yes |
| She attaches in gateway-2's county | Yes |
| Gateway-2 restarts at 3,000 s | Yes, at 4,759 s |
| Gateway-1 or her shelter restarts at 3,000 s | No |
| The write hangs for only 100 s | No |
| She attaches only at 1,500 s, after the hang | No |
| A second text is sent at 3,000 s | Neither is |
| Four other throws of the dice | No |

So the hang leaves something in gateway-2's memory that outlasts it, and that stops later mail too. The first guess, that the two neighbours disagreed on which of them stands in for her home, was wrong.

**Fix.** A refusal counts only against the target that it was met on the way to, and never turns back a spare that has left its county.

**Tests.** `mail_finds_an_evacuee_after_a_disk_has_hung_beside_her_lost_county` and `a_refused_spare_for_the_refuge_makes_no_further_spare`.
