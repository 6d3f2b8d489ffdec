# Replacing the key once kept a thief's plan from being overruled

Found by the tester `standby`, a model.

**How it showed.** After a plain `replace-key` had warned of a thief's desk, `--overrule` kept that desk, and named nobody.

**Cause.** Signing a copied plan again made it `signed-here.plan`, which `--overrule` goes back to. `spare-key` did the same, and listed the thief's keys in the new spare.

**Fix.** Both first put the folder's own plan aside as `own.plan`, which is empty if there was none. `--overrule` goes back to that, and it is removed by that or by `sign`. A new spare lists only keys that the folder's own plan has, or with none, the old spare.

**Tests.** `signing_a_copied_plan_again_does_not_keep_it_from_being_overruled` in the setup crate's `tests/restored`, and the script.

**Cost.** One more file in the operator's folder. After catching up from a backup, the operator must sign their region file before a new spare lists the newer keys.
