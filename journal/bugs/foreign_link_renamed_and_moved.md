# A `foreign` link with a new name and a new place stayed down

Found by the tester `steward`, a model.

**How it showed.** Both ends took it for an ordinary link until they were restarted, and listed no problem.

**Cause.** The carrier had a rule of its own for finding a link in a new plan, by name or else by number.

**Fix.** It uses `same_link`, as the daemon does.

**Test.** The script.
