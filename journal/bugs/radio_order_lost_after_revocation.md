# An island never took an order that a revocation had brought back

**Found by** a tester, which is a model, on real processes.

**How it showed.** An island had the plan that revoked a thief before its neighbour did. The neighbour aired an order as replaced by the thief's cancellation. The island put the order by, refused the cancellation, and never asked again.

**Cause.** An alert that was put by counted as known until something replaced it.

**Fix.** It is forgotten, and so fetched again, once a neighbour with the same plan lists nothing else that this node lacks, or sends it as live.

**Tests.** `an_order_that_came_as_replaced_is_fetched_again_once_the_neighbour_has_the_plan_that_revokes_the_thief`, and the script.

**Cost.** A replaced alert may be fetched twice while what replaces it waits for its key's allowance.
