# A restored dispatcher sent a call that she had closed to the next desk

Found by the tester `standby`, a model.

**How it showed.** A desk's only dispatcher restored a backup from while a call was open. It was new for her again, and a minute later at the next desk, though its caller read "closed".

**Cause.** Only her lost device and the caller knew of the close. A gateway forgot a call at its close, and no desk closes a call on its caller's word. A restored colleague also replaced the gateway's record of another's take.

**Fix.** With a close or a colleague's take, the app leaves the marks with its gateway, sealed for itself. The gateway mails them back when that dispatcher has the call as open with no later mark. An app that is restored at another gateway asks the one in its backup.
A gateway keeps a take against a colleague's word of a lower version.

**Tests.** The script, and in the engine's `calls/closes.rs`, `a_desks_only_dispatcher_who_is_restored_learns_of_her_own_close_at_any_gateway` and `a_restored_colleague_neither_passes_on_a_taken_call_nor_takes_it_from_its_gateway`.

**Cost.** About 70 bytes at the gateway for each dispatcher and call, for 14 days, in a new type of record. The call is new on her screen until the letter comes. If its minute had passed, it may go on in that moment, and the close then follows it.
