# A wiped shelter sat on the mail that its mirror gave back

**Found by** a tester, which is a model, on real processes.

**How it showed.** A shelter and its mirror lost power, the shelter lost its disk, and the reader moved. The mirror handed the old mail back, and it lay there for four hours.

**Cause.** That of [home_sits_on_evacuees_mail](home_sits_on_evacuees_mail.md), which also has the fix and its cost.

**Tests.** `astray.rs` in `harbor-node`.
