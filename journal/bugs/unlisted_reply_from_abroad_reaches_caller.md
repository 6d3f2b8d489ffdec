# A dispatcher who is dropped while abroad goes on answering callers

**Found by** a tester, which is a model, on real processes. It is open.

**How it shows.** Her reply reaches the caller, and no desk has a line for it.

**Cause.** [The fix at home](unlisted_reply_reaches_caller.md) needs the plan that drops her, and [no plan crosses a border](revocation_deafens_desk_abroad.md). That bug's cure would mend this too, if the plan also went to those whom it drops. No fix has been tried.

**Test.** The script of this name, which is expected to fail.
