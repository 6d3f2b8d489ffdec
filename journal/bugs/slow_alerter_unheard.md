# The lab lost sight of an alert that a slow device signed again

Found by [the fault simulator](../fault-simulator.md#narrower-excuses-and-harsher-faults), which a model ran.

**How it showed.** `harbor faults --with clocks --seed 43000253 --count 1` ended with "resident-0 never saw the alert alert-2". The alerter's clock was four days slow, and they issued it with no gateway in reach.

**Cause.** The fault was the lab's. On reaching a gateway the app rightly signs such an alert again, with the gateway's date. Residents were shown that one, but the lab knew an alert only by the hash of its first signing, and wrote no line for it.

**Fix.** The lab knows an alert by its thread. It still checks the words, and that each resident is shown them once.

**Test.** The trial is now among those of `the_trials_that_once_stranded_mail_pass`.
