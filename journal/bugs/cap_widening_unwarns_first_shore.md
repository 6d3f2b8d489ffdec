# Widening a file cancelled an alerter's own order

**Found by** a later tester, which is a model, on real processes.

**How it showed.** An alert had been updated by hand. Opening its file again with `--everywhere` told the first area of a cancellation.

**Cause.** [The widened file](cap_update_at_epicentre_cancels.md) replaced her version, and took over its record of having ended that file there.

**Fix.** Such a file is refused, and the message says to update her alert instead.

**Tests.** The script of this name.

**Cost.** None.
