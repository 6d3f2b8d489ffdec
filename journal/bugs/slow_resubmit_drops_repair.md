# A slow resubmission cost the copy for repair

Found by the tester `apps`, a model. It is the same bug as [short_visit_drops_repair](short_visit_drops_repair.md), which has the cause, the fix and the test.
