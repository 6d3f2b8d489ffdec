# A cancellation for one part ended a warning in another

Also `cap_cancel_twice` and `cap_cancel_margin`. Found by the tester `sirens`, a model, in [the first fix](cap_update_splits_area.md).

**How it showed.** A Cancel for the next county ended "Leave now" here. So did a partial Cancel that was opened twice. And one for the south reached a gateway 1.5 km inside the north.

**Cause.** A drawn area that touched none of an alert's nodes was taken for no area at all. The 2 km that widen a warning widened its lifting too.

**Fix.** A Cancel that draws an area lifts a warning only inside it, and at nodes in its margin that were only in the warning's margin. If that is nowhere, it is refused with the cause. A bare point counts as no area.

**Test.** The three scripts.
