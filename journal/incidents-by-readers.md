# Readers work out what an incident's files leave

## The problem

One version of a thread held. Alerters who were cut off could give one thread to two shores' orders, so their apps repaired each other's work by signing again. Each of three special cases made new bugs: one [revived a replaced order](bugs/starting_alerter_revives_replaced_order.md), and one [lost a live one](bugs/second_update_across_cut_cancels_order.md). All needed an alerter's app to run, and guessed a colleague's file from the nodes of its alert.

## Options

Only the last was built.

| option | against |
| --- | --- |
| One comparison on each alerter's app, which signs whatever is lacking | An app must run, and one with half of the facts sounds old orders |
| Each file is a bulletin of its own | A feed uses up a key's 256 threads and its air |
| Each alert repeats all that its signer knows | A thief's Cancel would outlive his revocation |
| Each alert has a *dossier* of its own signer's files, her endings by hand, and the versions that she knowingly replaces | More bytes, and a line can have two live versions, which need two numbers |

The rules moved to `harbor-alert`, where readers and alerters share them. An alerter's app still applies a file that it had refused, and that can only end or narrow a warning.

A new version of the format would have made every phone of 0.5.0 drop updates and cancellations. So the dossier rides among the references, where that release passes over it. Such a phone still shows the last signed version of each thread.

## Cost

By its layout, a dossier is about 60 bytes for a first warning, and its files are capped at 400. That was not measured on the air. An update that begins a thread is kept for a week.

## Evidence, and wrong guesses

`an_incidents_files_give_one_result_in_any_order_and_by_any_alerters` passed 3,300 seeds with the first version. It has no revisions by hand, drills, evacuees or long texts, and a tester, which is a model, then found five bugs in just those: [one](bugs/cancelling_one_part_ends_the_other.md) took only plain use.
