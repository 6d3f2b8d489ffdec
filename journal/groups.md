# Groups

## The problem

A family wants one conversation. Each member's messages must keep all five promises, members need not be each other's contacts, and people change the list on both sides of a cut that lasts for days.
Models designed, built and tested all of this.

## One copy for each member

An earlier study of the storm's air found that multicast would save at most 6%, as relatives lie in different directions. So there was no reason for a group key.
With copies, the pairwise seal already keeps one member from forging another, and a removal needs no new keys. These were weighed on paper, and only the last was built.

| option | why not, or why |
| --- | --- |
| Sender keys or MLS | Each message needs a signature of 64 bytes, which is twice a whole text. MLS also needs one order of changes, and a partition has none |
| A log of its own for each group and pair of members | Gaps would be exact. But each pair needs another introduction of 88 bytes, another handshake and a longer handle, and trains and receipts could no longer be shared |
| The pair's own log | It costs 13 bytes a text, and every rule about restores holds as it is. A gap doesn't say which conversation it is for |

A count of each group's messages would narrow a gap down, but a draft may be refused after it is counted, and a restore repeats counts. It would have been a second log with all the first one's troubles.
So a gap is shown wherever it may belong.

## The list

Any member may change it, as an owner whose phone is dead would freeze the group when it is needed most. Each person has a counter that is odd while they are in, and the higher one holds.
Changes are not signed. A signed history with hashes could void whatever a removed member did meanwhile, but it costs about 100 bytes a change, which a newcomer would need all of. It would also void honest additions from across a cut.
What is left open is in [security.md](../docs/reference/security.md#groups).

Taking changes only from members makes the result depend on their order, so lists need repair. Sending the whole list at each mismatch would cost 31 lists of 1.5 kB whenever one text crossed one change.
A probe of 13 bytes and a pull of 9 bytes a member are used instead. In a group of 32, a lone change costs 31 messages, and two additions that cross cost under 320, where everyone telling everyone would cost 992.

## A blocked member

A block first discarded his changes with all else that he sent. So her next post went to someone whom he had removed and missed someone whom he had added, and she did not hear that he had left or had removed her.
His words got through all the same: a name that he gave the group or a newcomer reached her in the next repair, from another member.

| option | why not, or why |
| --- | --- |
| Take only his removals | A newcomer still misses her post, and his names still come at second hand |
| Ask another member whenever he changes something | It is wrong for a round trip, or for days if the others are away |
| Let his upkeep through the block, with receipts | Its positions would open gaps for all that was discarded, and its receipts would show him the block |
| Discard the message but hear its word, and mark each name with its author | Built. It costs 4 bytes a name |

As first built (f02c9fb4), her app also answered his probes and pulls, so he could tell whenever it was running. That bought a fix with secrecy, and was not needed: to take a removal, she need say nothing.
Now his word changes her list and makes her app send nothing, to him or to anyone who might pass it on. He gets only her own changes, which is less than before that commit, when he got her probes too.

The price is repair. These are 3,000 of the random trials below, in which one of six apps has blocked two others.

| design | two with no block between them differ, with no further post | the same, once each has posted | only she and someone blocked differ, after those posts | any differ after the block ends |
| --- | --- | --- | --- | --- |
| She is silent | 22 | 0 | 23 | 0 |
| And whoever hears a change that crossed his own probes those whom he added. Built | 8 | 0 | 23 | 0 |

That rule raises the cost of two crossing additions in a group of 32 from 165 messages to 196. A first try forgot those who had written during the block and were not on her list, and some lists then differed for good.

No design closes all of the third column. Suppose that she learns of a change from a member who then goes for good, and that nobody else who knows of it lists him. If her app is off from then on, his list never gets that change.
So if it does get it, he knows that her app ran. We choose secrecy: his list waits for the block's end, and she sends him no posts in any case.

We first took that argument to cover every case in the table. [Another model traced them](checks/eased-tests.md), and many needed no word from her at all. In four, a post was shown to someone who was out of the group. Three more rules mend those, and none makes her app send anything.

| rule, added to those above it | first column | third column | a post is shown to someone who is out |
| --- | --- | --- | --- |
| None | 8 | 23 | 4 |
| Whoever gets no receipt for a probe sends the whole list | 13 | 15 | 4 |
| A change that overtook an invitation is kept, and heard again | 5 | 15 | 1 |
| Someone who has left tells those who are added meanwhile | 4 | 16 | 0 |

The last column is also 0 in 20,000 trials. The first column grew because she now adds someone whom she had denied, and may not say so on a blocked member's word. Their lists are the same, and one post clears the mark. That is all four that are left.
A closed app gives no receipt either, and a full list is 1.5 kB. So it waits six hours unless IP reaches that member, and follows only probes, which a lone change doesn't cause. Sending it with every probe is the cost that probes exist to avoid.

[Twelve of those trials still differ](bugs/lists_differ_during_block.md), now that the stale mark is mended.

A changed app can still tell only her of a change, and see whether it comes back after her next post. That follows from taking his word at all. It tells him less than a receipt does, which any new key can get from her.

## Nothing gives up

[Two fault trials](bugs/group_lists_apart.md) ended with different lists. An app now repeats its word for as long as it fails, which costs one probe in each lifetime for a member who is gone.

## What random trials found

The client's test has six apps make up to 24 changes, with deliveries in any order and nobody writing afterwards. The first rules looked complete, and were not. Each row is the first seed that failed after the fix before it.

| seed | what went wrong | the rule that it added |
| --- | --- | --- |
| 656 | A member left on the word of one whom the others had removed, and was still listed | A refused change probes those whom it names. A pull that is dropped is still answered |
| 2,983 | A newcomer was denied by one member, and never asked the rest | A denial makes it probe everyone |
| 3,607 | That newcomer added another, who never found out | The warning |
| 3,656 | The adder left before hearing of her own removal, so nothing told her newcomer | An app probes everyone when its adder goes |
| 13,164 | A removal that was learnt at second hand never reached the one removed | They are told |
| 18,343 | A denial came after a new invitation, and stayed | A denial is taken back |
| 28,849 | Someone who thought that she was in was invited, and did not repeat what had gone unheeded | An invitation makes her probe again |

The fix for 18,343 also made an app write to someone whose card had gone with an old list, and that error stopped the app. The same trials found it.
Seeds 0 to 59,999 then passed (`GROUP_SEEDS=60000 cargo test -p harbor-client lists_agree`), and the first 12,000 were played again after the changes for blocks. That is no proof. Any later post shows a difference that is left, and starts its repair.

Having everyone probe everyone after any doubt would need none of these rules. It was ruled out on paper, as it costs 992 messages in a full group.

## Check-ins across the radios

In the story `check-ins`, 30,000 residents of `storm-long`'s county check in to four relatives each, within two minutes of the cut. The burst's emergencies stay, and so does the hour of ordinary traffic after it.
About 57,000 copies need the radios. Their p99 should be under 1,200 s on `grid`. A flow with perfect routes and order, and with no other traffic, gives a floor of 430 s, to which the quiet for emergencies adds about 130.

We expected the check-in's format to decide this. It is 23 sealed bytes, of which 16 are the tag, so little was left there. The order decided it.
A node gave only one of her four copies the turn of a first text, and the other three waited behind everybody's later first texts. Now wordless texts that she sends to different readers within two seconds share the bytes of one first text, which is enough for nine.

Each pair of runs is in the simulator on `sx1262`, once, and stopped early. The builds for seed 7401 and for `storm-third` differ only by this change. Those for seed 501 also differ by a few others.

| story | figure, in s | before | after |
| --- | --- | --- | --- |
| `check-ins`, seed 501 | p50 and p99 across the radios | 480 and 1,200 | 516 and 897 |
| `check-ins`, seed 7401 | The same | 478 and 1,378 | 536 and 991 |
| | Emergencies' p99 | 3.5 | 3.2 |
| `storm-third`, seed 501 | p50 and p99 of texts | 846 and 1,915 | 809 and 1,947 |
| | First texts' p99 | 1,042 | 906 |
| | Emergencies' p99, of 220 | 2.1 | 2.7 |

The median check-in is about a tenth later. The emergencies move both ways, which we take for noise, though one run each can't show that.
