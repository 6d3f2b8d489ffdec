# After any revocation, a restored caller got no replies

Found by the tester `desks`, a model.

**How it showed.** A resident backed up, called and was restored. Once any dispatcher was revoked, no reply to that call opened.

**Cause.** Replies are sealed with what the call was. An app that had forgotten the call tried only its present ticket and key, and a new key for calls replaces both.

**Fix.** The app keeps the secrets of earlier tickets and keys for 14 days, which is as long as it keeps a call. Replies to an erased call open by the same means.

**Test.** `a_restored_caller_gets_replies_after_the_key_for_calls_has_changed` in `crates/resident/engine/tests/calls/handovers.rs`.

**Cost.** Those secrets stay on the device until its first start or new plan after the 14 days. A ticket that was both granted and outdated between the backup and the restore is not known.
