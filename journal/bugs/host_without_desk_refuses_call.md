# At a host with no desk she could not call

A tester, which is a model, found it. `call` and `send --emergency` both exited with 1, although her own desk was in reach.

**Cause.** The command became the host's visitor without asking whether that could call.

**Fix.** With [one stored place](../one-place.md), a host takes calls only if it has desks. Otherwise they go to her own, and she is told so.

**Test.** `checks/bugs` has the script `host_without_desk_refuses_call`, which fails on 0.5.0. In the engine's `tests/travels`, see `a_host_with_no_desk_leaves_calls_to_her_own`.
