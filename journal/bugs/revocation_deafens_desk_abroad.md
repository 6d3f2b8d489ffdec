# A dispatcher abroad could open no call once the key for calls had changed

**Found by** a tester, which is a model, on real processes. 0.5.0 has it too.

**How it showed.** The operator dropped any dispatcher, or gave one a new card. One who worked in another county got no further call, and was not told. Handing her the plan's file ended that.

**Cause.** No plan crossed a border, and the plan has the key.

**Fix.** When a new plan comes, her home's gateway mails her the step to it, sealed like [its other letters](../dispatchers-abroad.md). Her app checks and takes it as it does an attached gateway's. The gateway keeps no record of her plan, so a restart has nothing to lose. Instead her app names its serial whenever it may be behind: in the list that it sends after a start, after a step that leaves it short or doesn't fit, and when it can't open a call. That call comes again when her home next repeats it, which in the test was within two minutes of the call. It was a wrong guess that her host would offer it again at once.

A serial on every letter was not enough, by reading: one who can open no call writes none.

**Test.** The script of this name, which failed without the fix, and `a_dispatcher_abroad_gets_the_plan_that_changes_the_key_for_calls`, in which she is attached, off, on the road or restored.

**Cost.** One text across the border for each new plan and each dispatcher abroad, and one for each time that she names an older plan. While plans agree, her list is up to 10 bytes longer, and calls that she can't open draw one short letter in 10 minutes at most.

**What is left.** A step of over 8 KiB doesn't cross a radio, and the gateway counts `plans_unsent_abroad`. She asks only her home, so while that is dead she gets only the steps that its heir sends unasked. Someone who is first listed while abroad must be handed the plan.
