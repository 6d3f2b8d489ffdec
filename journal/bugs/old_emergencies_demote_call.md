# Yesterday's emergencies demoted today's call

Found by the tester `record`, a model.

**How it showed.** A resident with ten unanswered emergencies reached another gateway a day later. Her first call there travelled as a text.

**Cause.** An app submits all that is unsettled whenever it attaches, and the new node charged each as a new emergency.

**Fix.** An emergency that a node has saved before, or that is over 10 minutes old, is counted on a second clock of its sender's. The second rule covers one that was sealed anew after a restore. Repeats also have a common clock of their own, and don't make a call count as a further one.

**Considered.** Not charging repeats at all. Only the app says that one is a repeat, so that would give anybody an urgent lane without limit.

**Test.** `room::emergencies_that_are_submitted_again_leave_the_allowance_for_new_ones` in `harbor-node`, and the script of this name.

**Cost.** An app that lies about age has twice the allowance, within the same common clocks. Each account takes 8 more bytes.
