# Calls for a dead desk filled a border's radio

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A desk's gateway was dead, and only a radio with 1% duty led to the neighbour. Eight calls at the other desk used 42 s of its air, and held up a text. Twenty held up an emergency.

**Cause.** [Calls go round](shown_call_stays_in_its_part.md) to a gateway that may be in another part of the county, whole and at each change. A dead gateway looks the same.

**Fix.** They go round only while a link to some neighbour is up.

**Tests.** The script of this name.

**Cost.** Where only radios join a county to its neighbours, a shown call stays in its part, as it did in 0.5.0.
