# The manual and the register, read from outside

The reader was a model that had seen none of the code. It took two parts in turn, with a build from before 0.7.0.

## As a county's engineer

It had the README, the operator's guide and the reference pages that the guide links. It imported four sites, added a
relay, and ran the five nodes under `harbor launch` on loopback, with an emulated channel. One node had only a radio.

| trial | result |
| --- | --- |
| A release, signed and published | It reached the linked nodes, and the radio node by a stick. Nodes passed their trials by themselves |
| The office lost, with the spare key and one node's plan | `recover --destroyed` and `publish` worked at the first try, in the middle of the release. The desk and the deputy stayed |
| A terminal at an existing node, and a new gateway behind one | Each command took 18 s. `recover` then took both into the region file |

The guide left these out, and now has them:

- It said to add a rented relay, and gave no example. The first try failed, because a relay needs coordinates too.
- The release key came last, although it should be made before nodes are installed and phones are prepared.
- It didn't say that a release takes minutes for each link, or that only `harbor launch` takes one.
- It didn't say that apps find a new gateway only at 10.73.0.1, unless `--apps` names its address.
- It didn't say that the release key and the spare key must survive the office, or where to get the plan for the last step of a terminal.

The program's words misled in five places. `terminal --new` advised `harbor node`, which takes no releases. The watch said
that a release was "not known to be at" a node that had a part of it. A far place was measured from the region's name.
After a deputy's addition, both the watch and `recover` spoke first of thieves.

## As the advocate of someone in hiding

The abuser is taken to know her number and the family's old word. He may have her card, be a volunteer, or sleep at the
same shelter. The reader had security.md, the resident's guide, the register's internals and the page's words. It ran nothing.

The design is sound in that nobody is listed by default, a record holds no place, and she hears of look-ups. But:

| what she is told | what can happen |
| --- | --- |
| "Use a family word" | A former partner knows the family's word. It must be a new one |
| With a word, a message goes only to someone who knows the word | He posts under her mother's number with the old word, and gets her card and so her home gateway |
| "The record gives no place" | Someone who listens on the air learns the gateway where she posted |
| She sees each look-up | A look-up that is already waiting gets the record first |
| Nothing | A volunteer's list tells him that she is in the region, and she can't take it back |
| Nothing | He reports her as missing, and the dispatcher who sees "reported safe" is given no caution |
| Nothing | He has her old card, so a "Delivered" tells him that her app is running |

The resident's guide now has a section for her, and security.md states each of these. The page's words were passed on to be changed.
