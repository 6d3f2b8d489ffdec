# A cancellation in one language was refused

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A warning's area had a name in each of two languages, and its cancellation in one.

**Cause.** [The names](cap_cancel_for_named_place_ends_all.md) of all languages were pooled, so the cancellation seemed to have only some.

**Fix.** Only the names in the warning's language with the most names count.

**Tests.** The script of this name.

**Cost.** None.
