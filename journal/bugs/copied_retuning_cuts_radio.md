# A retuning that was copied to one node cut its radio for ten minutes

Found by the tester `steward`, a model.

**How it showed.** At the reload the node changed over at once. Its neighbours got neither the plan nor an emergency.

**Cause.** Only a published plan waited to be passed on. The fix that let a reload take a renamed channel exposed this.

**Fix.** At a reload, a plan that retunes a channel of a node with a modem is passed on and taken up as a published one is.

**Rejected.** Waiting at a start too. A visit to a node that missed a retuning would then leave it deaf for five more minutes.

**Test.** The script. `channel_named_back_passes_duty` gives the name back both with a restart and with a reload, whose five minutes it waits out. `renamed_channel_loses_duty` sends a text during that wait, and one after it.

**Cost.** Whatever else that plan changes waits the five minutes too.
