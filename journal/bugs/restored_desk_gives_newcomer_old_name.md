# A restored desk gave a call its phone's earlier name, and spread that

Found by a tester, which is a model. The spreading came with [names in calls](restored_desk_loses_callers_name.md).

**How it showed.** A phone had been renamed since a desk's backup. That desk showed the old name, and so did a new dispatcher.

**Cause.** A desk added whatever name it knew to the call.

**Fix.** A restored desk adds a name only once that caller has enrolled since the restore, and asks her to. It shows its own meanwhile, as that is nearly always right and her phone may be dead. The call's name for a word then replaces it.

**Tests.** The script, and `a_restored_desk_gives_a_call_only_the_name_that_its_caller_has_now` in the engine's `calls`.

**Cost.** One more enrolment for each caller of a restored desk.
