# A newly listed colleague's call came as new to a dispatcher abroad

**Found by** a tester, which is a model, on real processes. It came with [letters between a dispatcher abroad and her home's gateway](../dispatchers-abroad.md).

**How it showed.** The operator listed Cat while Bea worked abroad. Each call that Cat took came to Bea as new.

**Cause.** [No plan crossed a border](revocation_deafens_desk_abroad.md), so her app could not believe Cat's marks, and kept the words without them.

**Fix.** From a gateway's letter, her app takes no new word that is settled only by marks which it can't believe, unless another word of the call needs a person.

**Test.** The script of this name, which failed without the fix.

**Later.** A word that she had already stayed new for her if Cat's take came before the plan. A mark that she can't believe now makes her app ask for the plan, and list its calls again once that has come. `a_dispatcher_abroad_sees_the_take_of_a_colleague_whom_her_plan_lacked` tests it.
