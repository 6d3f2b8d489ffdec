# `use-here` left an evacuee with no gateway

A tester, which is a model, found it. After a copy of her folder had run at a host, her own device never attached again.

**Cause.** The copy displaced the visitor's identity too. Nothing took that back, and her own identity attaches only where the visitor has.

**Fix.** While her own identity is not displaced and has no gateway, a host's visitor takes itself back. Her own identity then attaches, or learns that it is displaced.

**Test.** `checks/bugs` has the script `use_here_fails_at_host`, which fails on 0.5.0.
