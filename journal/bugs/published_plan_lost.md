# A published plan was not on the gateway's disk

Found by `review`, a model that read the code. The loss after many quick plans was an earlier tester's lead.

**How it showed.** `publish` said that the gateway had a plan with 400 more nodes. The gateway lost power five seconds later, and came back on the old plan, with a revocation undone.

**Cause.** The daemon keeps a plan only once it runs, 15 s to 5 minutes after it came. Until then only the step to it was stored, and not if that was large, or was the 17th in a row.
`publish` took the gateway's serial for proof, which the node tells every app before any sync.

**Fix.** A node stores the whole of each newer plan as it comes, and starts from that. It answers `Publish` with `Saved` once that is durable, or `Declined` if it holds another plan, and the command waits for that answer.
A record that another replaces is now removed only when the new one is durable. Before, a crash could keep the removal and tear the write, and so lose an alert together with its update.

**Tests.** `crates/node/stack/tests/bulletins/durable.rs`, and the script.

**Cost.** One more copy of the plan in each node's store, of at most 100 B a node, until its next restart. `publish` exits with 6 at a gateway whose disk is failing, and with 1 where the gateway has a later plan. Both gave 0.
