# A lost answer left its caller with "Nobody reached yet" for minutes

Known before the testing began, and listed as a limit by the models that wrote the product.

**How it showed.** If a desk's first answer was lost, the caller had no other until their node repeated the call, which by radio took up to 10 minutes.

**Cause.** Nothing acknowledges an answer, and a node's repeats by radio are timed to spare the air.

**Fix.** The caller's app sends an unanswered call again at 1, 2, 4 and 8 minutes, and a desk answers each copy. A copy has a short lifetime, so it is a new bundle for nodes and needs no release.

**Test.** `a_caller_whose_answer_was_lost_has_another_within_a_minute` in `crates/resident/client/tests/client/calls.rs`.

**What was ruled out.** Acknowledging answers would cost each call a letter, and its repeats would have the same slow timers. Repeating them from the desk was [tried before](../calls.md#the-slowest-answers).

**Cost.** Up to four more copies of a call, behind emergencies. On `calls`, `mesh`, seed 201, the p99 of the answers to the first 400 s of calls was 60 s with these, 53 s without, and 64 s at 85cb530, so that run shows no gain. A caller whose answer is lost still reads "Nobody reached yet" for half a minute.
