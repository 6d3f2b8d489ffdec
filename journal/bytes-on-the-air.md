# The bytes of a text on each hop

## The problem

The grid's busiest channels are bound by time, and about two thirds of that is the bytes of texts. The log of a conversation and a longer date had just added to them.
We logged each batch that a radio received in `storm-long` on `grid`, seed 501, with `--modem sx1262`, until 216,394 bundles of texts had made a hop. They held 1.74 texts each, and most were in batches of 30 or more.

| bytes for each bundle | before | with all three changes | floor |
| --- | --- | --- | --- |
| Words, at 19 for a text | 33.2 | 33.2 | 33.2 |
| Tag | 16 | 16 | 16 |
| Veils, on one bundle in 19 | 3.5 | 3.4 | 3.4 |
| Lengths in a train, and riding receipts | 0.9 | 0.9 | 0.6 |
| Mark and name | 5 | 3.6 | 3.6 |
| Date | 2.4 | 0.5 | 0.1 |
| Address, handle, numbers, length, age and budget | 5.8 | 4.7 | 4.0 |
| In all | 66.8 | 62.3 | 60.8 |
| For each text | 38.3 | 35.7 | 34.9 |

The totals are measured, the second by packing the logged batches again. The rows are worked out from the logged headers, and the floor from each field's entropy. It keeps the whole tag, the hidden sender and this text model.

We first guessed that a stamp was two bytes, as it is for a confirmed start. In a storm 99.5% have a name too, as no receipt comes back in time.

## What each change gains

| change | bytes for each bundle |
| --- | --- |
| The date's slot stands in the clear, so a batch says it once. A bundle's age already told nodes more | 1.9 |
| A name has 14 bits in place of 22 | 1.0 |
| The table is one adaptive range code, which takes in the envelope's clear start, and sorts hints | 1.6 |

A receipt is 1.2 B shorter too, and an emergency 1.5. In `storm-third` on `grid`, seed 501, one run each, the texts' median went from 954 to 915 s, their p90 from 1,545 to 1,429 and their p99 from 1,881 to 1,779. The emergencies' p99 was 2.2 and 2.3 s.

Two lives' texts were then taken for one if they had the same words and 29 equal random bits. A receipt's digest already had only 32, for any words.

The table keeps nothing from one batch to the next, so no loss or restart can put two ends out of step. The range coder is our own, as its last byte is chosen to suit the bytes that follow it, and a library's ending would cost a lone emergency more than it gains.

## Two of those were undone

A tester, which was a model, [ruled against](checks/apps-second.md) the clear slot and the shorter name. The first gave away a sender's clock error, and the second could lose a text in a large region.
Only the range code stays. By the table above, a bundle then takes about 65.2 B, and the storm's figures above are for all three changes.

## Every byte against 0.4.0

These are sealed bytes beyond the packed words, by radio, worked out from the two formats. In each cell 0.4.0 comes first. The app has been restarted at least once, as any real one has, and this is its first message to that contact since.

| | header, or key and return address | tag | branch, or mark and name | date | in all | in an app's first run |
| --- | --- | --- | --- | --- | --- | --- |
| An emergency to a contact | 1, 1 | 16, 16 | 5, 5 | 3, 4 | **25, 26** | 20, 23 |
| One to a stranger | 40, 36 | 16, 16 | 3, 5 | 3, 4 | **62, 61** | 55, 58 |
| A text to a contact | 1, 1 | 16, 16 | 5, 5 | 1, 2 | **23, 24** | 18, 21 |
| One to a stranger | 68, 68 | 16, 16 | 5, 5 | 1, 2 | **90, 91** | 85, 88 |
| A later text, after a receipt | 1, 1 | 16, 16 | 5, 2 | 1, 2 | **23, 21** | 18, 21 |
| A further text in a train | 1, 1 | | 3, 0 | | **4, 1** | 1, 1 |
| A receipt | 1, 1 | 16, 16 | | | **17, 17** | 17, 17 |

A start's first text takes 2 more while the radios are idle, and any first message 2 more if the one before has no receipt.

**So most of the growth that the stories show is in the lab.** Its apps were in their first run under 0.4.0, and are restarted once since 74ce1fb3. A story's emergency therefore grew by 6 bytes, of which the radio's table won back 1.5. A real resident's grew by 1 to a contact, and shrank by 1 to a stranger.

A tag is 128 bits, a mark and name are 37 random ones, and a second within 7.4 years takes 28. That is 24.1 of an emergency's 26 bytes, and the handle and number take about half of another. So packing can win only one byte, and the rest costs something:

| option, none of them built | would save | cost |
| --- | --- | --- |
| Pack an emergency's header, stamp and date by the bit | 1 B | None, but a second form of each |
| The name of a start that begins with an emergency is its second, under a keyed mask | 3 B | If two copies of an app write the same words in the same second by their clocks, one time in 32,768 they are one message |
| No round in an emergency's date | 1 B | One that has lain for 11 days on a dark node looks new |
| An alias key that is drawn afresh, and gives the stamp | 5 B to a stranger | The reader could no longer find the alias from its sender's card |

## Built and not kept

**An alias for an ordinary first contact** ([patch](../experiments/envelope/aliased-texts.patch)) saved 2.2% of the texts' bytes, and sends 86 B later for each 30 that it saves. The same run was no faster: a median of 935 s, a p90 of 1,467 and a p99 that its 2,000 s did not reach. The stranger also stays nameless until the receipts drain.

**More data for the text model** ([patch](../experiments/text/more-data.patch)). The model was built without a fifth of our English texts, and weighed on that fifth and on the held-out English. A language model wrote all of them. No real text was used.

| trained on | model, MB | bits for the fifth | bits for the held-out |
| --- | --- | --- | --- |
| An eighth of the rest | 5.9 | 13,531 | 3,451 |
| A quarter | 5.9 | 13,249 | 3,376 |
| A half | 5.9 | 13,054 | 3,325 |
| All of it | 5.9 | 12,912 | 3,256 |
| That, and every general n-gram | 20.7 | 12,614 | 3,218 |

Each doubling gains 1 to 2% on texts by the same writer. So four times the texts would save at most 4% of the words, which is 2% of a bundle. Every phone would need both models for good, and we did not build it. Real, consented texts are what the model lacks.

## Reasoned, and not built

| option | would save | why not |
| --- | --- | --- |
| No name, and the slot in a draft's check | 1.6 B | The same words in two lives within 20 minutes would be discarded on 16 bits |
| The mark or the date's round only in the tag's input | 2 B | The reader must try many, and each try is one more chance for a forger |
| One name for all the apps at a gateway | 1.5 B | It would tell every listener where a text came from |
| Half of the hint | 1 B | Only the home could complete it, and redirects and heirs need it whole |
| One signature for many tags | 13 B | Only a node could check it, and not each reader |
| No second on a start's first text | 0.4 B | It orders two lives while the radios are idle, as they seem to be when a burst begins |
