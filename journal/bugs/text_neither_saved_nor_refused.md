# An admitted text waited for good

Known before. Trials 20029807, 20302978 and 21081573 are the same bug.

**How it showed.** A text was admitted, and absent people's mail filled the store before its envelope came. It then waited for days, with its recipient one link away, and nothing said why.

**Cause.** The origin takes a message only if it can keep it until the receipt. The only way on was to wait for room.

**Fix.** A message that can't be saved *passes*: the node sends it on like a neighbour's bundle, in the reserve for what leaves at once, and doesn't say "saved". A receipt settles it. Until then the app is asked for it again at doubling times, and is told whether room or the disk is the obstacle.

**Considered.**
- Refusing it. It has a position by then, and an earlier submission may have been saved with its answer lost, so "refused" could be false.
- Saving it in the reserve. Its copy for repair stays for days if its recipient is away, and receipts then have no room.

**What failed.** At first a bundle for a dead home was never thought able to leave, as its way was judged to the home and not to the heir. Trial 20302978 showed that. And a sender who was over their share could not pass by radio at all, which stranded trial 3073283 once origins kept what a restored sender had forgotten. Such a sender may now have one message waiting there.

**Test.** `room::a_sealed_text_passes_a_full_node_unsaved_and_its_sender_is_told_why` in `harbor-node`, the three trials in `crates/lab/faults/tests/stranded`, and the script of this name.

**Cost.** The app link has one more packet, `Postponed`. A message that has passed is sent once more when its node can save it.
