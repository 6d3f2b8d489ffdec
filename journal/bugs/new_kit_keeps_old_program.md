# A kit that was written over an earlier one kept its program

**Found by** a tester, which is a model, on real processes.

**How it showed.** After an upgrade an operator wrote a kit again without `--program`. It would have installed the earlier release, and nothing said so.

**Cause.** Only the earlier kit's settings and posters were cleared.

**Fix.** Its program goes too, so the command and `install.sh` both say that it is missing.

**Tests.** The script, which fails without the fix.

**Cost.** None.
