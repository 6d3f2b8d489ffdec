# A call lost its replies in an upgrade

Found by a tester, which is a model.

**How it showed.** The next desk got it without the reply from 0.4.0.

**Cause.** Only words and marks were joined to the call.

**Fix.** Each desk retells the replies in its history. See [the design](../replies-from-the-value.md).

**Test.** `checks/bugs/calls/replies_outlast_upgrade.py`, from a sample that 0.4.0 wrote.

**Left.** A restored caller is not given back a reply whose true nonce nobody has kept.
