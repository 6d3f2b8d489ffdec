# One refused text spent most of an hour's duty

**Found by** a tester, which is a model.

**How it showed.** At 1% duty, the tries of one long text took 21 s of air in three minutes, and a text for another neighbour then had none.

**Cause.** The rest between tries began at a second, whatever a try cost.

**Fix.** [A try's share](refused_texts_starve_link.md) counts the duty that it spends, so the tries of a lane take at most a third of it.

**Tests.** `tries_of_refused_texts_leave_the_duty_to_others` in `lab/faults/tests/system/slow_links.rs`, and the script of this name.

**Cost, and what is left.** At 1% duty, a long text that has been refused twice is next tried some 20 minutes later.
