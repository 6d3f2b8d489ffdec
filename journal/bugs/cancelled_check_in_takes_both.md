# Stopping a check-in lost the one that it had replaced

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Ben got neither of two check-ins, though Ana had stopped only the second.

**Cause.** A replaced check-in was given up for good.

**Fix.** The client notes which ones each check-in has replaced, without their words. On a cancel the engine gives it their bodies from the history, and each goes again under its own number and time.

**Not chosen.** Sending a new copy. It would stand below later messages, and an old "I'm safe" would outweigh an emergency.

**Tests.** `stopping_a_check_in_brings_back_the_one_that_it_replaced_in_its_place`, in `crates/resident/engine/tests/people`.
