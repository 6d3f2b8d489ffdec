# After the upgrade, a caller is told that a reply which she has read is on its way

Found by the tester `shifts`, a model. **It is open,** and came with [ordering colleagues' replies](colleagues_replies_out_of_order.md).

**How it showed.** A reply that 0.3.0 had shown was listed by a later one, and stood as a pending line.

**Cause.** By reading, the app has no record of the replies that it heard before the upgrade.

**Test.** None. The tester's script needs the earlier release's program: answer a call under 0.3.0, upgrade both apps, and reply again.
