# An Update of a partial Cancel left the old warning in force

**Found by** a tester, which is a model. An office that refers only to its last message left residents with both texts.

**Cause.** References were not followed through a Cancel.

**Fix.** They are, if that is the latest reference and the Update draws any of what it left. One that draws only the cancelled part leaves the rest warned.

**Test.** `an_update_that_refers_only_to_a_cancellation_for_a_part_replaces_the_rest_if_it_draws_any_of_that`.
