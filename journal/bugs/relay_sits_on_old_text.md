# A relay that was cut off sat on an old text

**Found by** a tester, which is a model, on real processes.

**How it showed.** A relay held a forwarded text that was five hours old, and lost its way to the shelter, the home and the heirs. The reader was attached one link away, and was not shown it.

**Cause.** That of [home_sits_on_evacuees_mail](home_sits_on_evacuees_mail.md), which also has the fix and its cost.

**Tests.** `astray.rs` in `harbor-node`.
