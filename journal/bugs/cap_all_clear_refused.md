# An all-clear was refused, and the warning stayed

Also `cap_update_elsewhere_refused`. Found by `reports`, a model that tried other projects' public bug reports.

**How it showed.** An update that expired as it was sent, or whose only area was a distant earthquake, was refused.

**Cause.** The checks for a new warning came before the update's effect on the old.

**Fix.** An update ends what it refers to, even if it has nothing to show here. The command says so.

**Test.** Both scripts.
