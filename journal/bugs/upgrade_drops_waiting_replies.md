# An upgrade dropped the replies that waited for a colleague

Found by a tester, which is a model.

**How it showed.** She got one of three.

**Cause.** A four-byte print was read as eight bytes, which gave zeros for all of them.

**Fix.** It is padded, and each such letter joins its call. See [the design](../replies-from-the-value.md).

**Test.** `checks/bugs/calls/replies_outlast_upgrade.py`, from a sample that 0.4.0 wrote.
