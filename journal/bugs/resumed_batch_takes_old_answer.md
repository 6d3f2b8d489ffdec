# A resumed batch takes the answer to an earlier handover

**Found by** the fault simulator's audit of custody, with seed 410000545 and the kinds `full-stores`, `large-files` and `quotas`.

**How it shows.** Two radio nodes both let go of a long text, each on the other's word. Only its origin's repair brought it back, an hour later. It would have been lost with that disk.

**Cause.** We logged every move of the bundle at every node.

| second | what happened |
| --- | --- |
| 2444 | Radio-0 stores the text from radio-3, which gets no answer |
| 2527 | Radio-0 hands it back and lets go. Radio-3 merges it with the copy that it still holds, which voids that handover |
| 2839 | Radio-3 sends it to radio-0 again, and lets go, although radio-0 has stored nothing |

The rest is our reading of the code, which the test bears out. The first batch had been shelved as half sent, and the second handover resumed it under the same nonce. Radio-0 still remembered that batch as stored, and said so. We had guarded against that only for a batch that is resumed after a restart.

**Fix.** Any resumed batch is sent afresh if its first answer says that it is whole already. That costs a second crossing when the last answer to a large bundle is lost and its contact then goes down.

**Tests.** `an_answer_to_an_earlier_handover_releases_no_shelved_file`, and the trial in `crates/lab/faults/tests/stranded`.
