# An emergency text went to a removed dispatcher

**Found** by the tester `apps`, a model.

**How it showed.** While a resident's app was closed, Luis replaced Maria as dispatcher. `send --emergency` then went to Maria alone and exited with 0, though the gateway had the new plan.

**Cause.** The command chose the desks before the app had attached, unless its plan had none.

**Fix.** It first takes the plan of a gateway in reach.

**Cost.** With no app running and no gateway in reach, the text is stored up to 4 s later. A plan that is slow to come holds it for up to 3 s.

**A second fix.** With no gateway in reach, or a slow plan, it still went to the dispatchers whom the app knew. The engine now notes that such a text is for whoever is nearest. It holds it for up to 3 s on attaching, for the plan. A plan that removes a dispatcher who lacks it cancels hers, and sends it to those who are nearest then. One that was written to her with `--to` stays hers, as others were never meant to read it. The tests are in `crates/resident/engine/tests/calls/desk_texts.rs`.

**Left.** A removed dispatcher can still read it if a node has it before the app has the plan. If she had read it and her receipt comes after the plan, her successor gets it too.

**Test.** `an_emergency_text_goes_to_the_dispatchers_of_the_gateways_plan`, in `crates/harbor/tests/restored.rs`.

**Still open, with no whole fix.** Such a text is sealed to her key alone, and has left its sender. No later plan can make that key stop opening it, and no node can seal it for another. All that a node can do is keep it from her app, and each way to do that was weighed by reading:

| design | why it lost |
| --- | --- |
| Nodes hand no emergency to a removed dispatcher | She is still a resident, and nodes can't tell a desk's text from her family's |
| A mark in the clear on a desk's text, which nodes keep from her | While its sender is away, the text can reach her or nobody. That gives up an emergency |
| The sender's app recalls it from her mailbox | Nothing in a bundle tells that node whose it is, so anyone who overheard one could delete it |

A call is the remedy, as nodes can give that to her successor. `known_issue_a_removed_dispatcher_reads_no_emergency_text_that_a_node_held` shows what is left.
