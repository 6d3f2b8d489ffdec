# `send` missed a waiting invitation

A tester, which is a model, found it. `send --to family` exited with 3 while the invitation waited at the gateway.

**Cause.** It looked the name up before it collected mail.

**Fix.** An unknown name also makes it collect first, so a mistyped name is refused a moment later.

**Test.** `checks/bugs` has the script `send_misses_waiting_invitation`, which fails on 0.5.0.
