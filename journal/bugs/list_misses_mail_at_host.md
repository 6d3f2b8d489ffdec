# The first `list` at a host missed waiting mail

A tester, which is a model, found it. It printed nothing, while a text waited one fast link away.

**Cause.** A host gathers word of its visitors for 500 ms, and the command gave up after a lull of 300 ms.

**Fix.** At a host the lull is 2 s, which each such command now costs. Mail that takes longer to cross is not yet at the gateway, and comes with the next command.

**Test.** `checks/bugs` has the script `list_misses_mail_at_host`, which fails on 0.5.0.
