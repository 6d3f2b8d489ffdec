# A new spare key vouched for a thief's keys

**Found by** a model that read the code, as a lead. A test then showed it.

**How it showed.** An operator had only her key left, and copied in the network's plan, to which a thief had added a node, a desk and an alerter. She made a spare key, and overruled the plan with it. All of the thief's keys stayed.

**Cause.** With no plan of the folder's own and no older spare to compare with, `spare-key` listed every key of the copied plan as trusted.

**Fix.** `spare-key` refuses until she has signed her region file, or copied in a plan that she had installed. The first try wrote a spare with no list, which [had a fault of its own](spare_without_list_keeps_thief.md).

**Tests.** `a_spare_that_is_made_beside_only_a_copied_plan_vouches_for_nobody_in_it`, which failed without the fix.

**Cost.** One more command in such a folder.
