# A gap that another life's message reopened was called missing at once

Found by [the fault simulator](../fault-simulator.md), in trial 120000187 with `--with clocks`, and traced by a model.

**How it showed.** A sender was restored twice from one backup, and wrote in both lives. The second text of one life came, and counted on a gap for its parent. The other life's first text then filled that gap, and the new gap for that parent was marked missing three seconds before the parent came.

**Cause.** The new gap took its expiry from the message that had just come. That speaks only of its own ancestors, and it had none.

**Fix.** A gap that is opened for another message's parent keeps the expiry of the gap that had stood for it.

**A second fix.** That expiry could itself be from the other life, and was early if that life gave its messages shorter lifetimes. A gap that may stand for both lives now lasts as long as either says, and neither life's word shortens it. `a_gap_is_not_missing_early_because_another_copy_wrote_with_a_short_lifetime` plays all 24 orders of its story.

**Test.** The shrunk trial is among those of `the_trials_that_once_stranded_mail_pass`.
