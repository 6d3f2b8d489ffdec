# A home's answers to an evacuee's notes did not go round a county that dropped mail

**Found by** a model, as what an earlier fix had left.

**How it showed.** Her only copy of a text stayed for over a day at a shelter that she had left.

**Cause.** Only proofs went round such a county, and a keeper answered only rolls, by the usual way.

**Fix.** A keeper also answers proofs that are out of date. Each of its answers goes the usual way, and then round one county between.

**Tests.** `a_homes_answer_goes_round_a_county_that_passes_nothing_on` in `harbor-faults`.

**Cost.** A second copy of such an answer, which takes no air that has a backlog.
