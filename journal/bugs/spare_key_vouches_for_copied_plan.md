# A new spare key vouched for a thief's keys

**Found by** a model that read the code, as a lead. A test then showed it.

**How it showed.** An operator had only her key left, and copied in the network's plan, to which a thief had added a node, a desk and an alerter. She made a spare key, and overruled the plan with it. All of the thief's keys stayed.

**Cause.** With no plan of the folder's own and no older spare to compare with, `spare-key` listed every key of the copied plan as trusted.

**Fix.** Such a spare lists no keys, like one of release 0.3.0. Overruling with it then asks for a plan that she installed, or for the names of her own nodes and desks.

**Tests.** `a_spare_that_is_made_beside_only_a_copied_plan_vouches_for_nobody_in_it`, which failed without the fix.

**Cost.** An operator whose copied plan was honest must name her nodes if she later loses the folder too, unless she has made a further spare after signing.
