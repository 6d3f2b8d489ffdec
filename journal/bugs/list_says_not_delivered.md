# The list said "Not delivered" of a message that may have arrived

**Found by** a tester, which is a model.

**Cause.** The row had one tag for a refusal, an expiry and a draft from a backup. Only a refused message is known not to have arrived.

**Fix.** It says "Not confirmed", unless its last message was refused.

**Test.** The last step of `browser/lifetime.test.js`.
