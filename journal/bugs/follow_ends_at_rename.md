# `follow` ended when its group was renamed

A tester, which is a model, found it. It exited with 3, and printed nothing later.

**Cause.** It gave the group's name with each request.

**Fix.** It resolves a group's name once, and follows the key.

**Test.** `checks/bugs` has the script `follow_ends_at_rename`, which fails on 0.5.0.
