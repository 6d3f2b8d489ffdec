# Making a spare key cut off a node whose new key was waiting

**Found by** a tester, which is a model, on real processes.

**How it showed.** An operator had renewed a node's key for a later visit, and not signed. `spare-key` then signed the new key in, with no word, and its plan cut the running node off.

**Cause.** Signing the latest plan again took each key from the node's folder, as `sign` does.

**Fix.** `spare-key` and `replace-key` keep the plan's key, and leave the new one waiting.

**Tests.** `a_renewed_key_waits_for_sign_through_a_new_spare_and_a_new_operators_key`, and the script.

**Cost.** None.
