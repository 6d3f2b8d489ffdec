# Whoever handled a stick could suppress an alert for good

Found by `review`, a model that read the code.

**How it showed.** With the age in the file raised, the importing node took the alert for expired, and never fetched it again.

**Cause.** No key covers that age, and an expired alert is remembered so that it is not fetched twice.

**Fix.** An import ignores the age. Apps still end the alert by its signed date.

**Test.** `an_age_on_a_stick_ends_no_alert` in the stack's tests.

**Cost.** Nodes kept an alert that came by stick for up to twice its time, until [a key covered the ages](stick_revives_alert.md).
