# Narrowing the checker's excuses

A model that only read had listed the excuses that were wider than their proofs. Another model narrowed those in `crates/lab/check`.

| excuse | it allowed | it now allows |
| --- | --- | --- |
| A clock that is put back (b2327e16) | Any step back, at any time, excused a backup's whole age | Only steps between the send and the restore, and only by their sum |
| A replaced check-in (6874e7bd) | The later one need only have been written | A saved one is replaced only by a saved one |
| A hidden gap after a restore (6874e7bd) | Any replaceable check-in excused all of them | Each needs a check-in of its own, once for each life that may have numbered it |
| "Overdue" as a report (396028e2) | Neither "expired" nor "missing" need ever follow | Each is due once the app has run for a lifetime since it was last closed or restored |
| An early label (bff62932) | It was never faulted if the device's clock stepped at any time | It is faulted until that step |
| A divider (74ce1fb3, 822c94d9) | Ancestors were checked only in the reader's first life | They are checked in each, among the messages that it shows |

All 400 seeds from 310000000 passed (`harbor faults --seed 310000000 --count 400`). The tests of `harbor-check` spoil a history for each rule but the last.

Three were left as they are.

- A refused draft may have gone after an untold restore, which is just what its proof says.
- The excuse for a foreseen receipt (cc6cae67) is in the custody audit. It applies only once the reader's app has made the very receipt that the sender foresaw. That receipt's tag covers the message, so the message has been shown.
- A divider still excuses the order of two lives' messages, and a wrong clock excuses an early label by any amount.
