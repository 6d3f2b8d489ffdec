# An alert or a mark from a device that had stepped back never went

Also `displaced_desk_marks_for_nobody`. Found by the tester `porch`, a model. 85cb530 has it too.

**How it showed.** An alerter tried its backup on a spare laptop, so the usual one stepped back. `alert send` there later timed out, and said that the alert would go whenever the app ran. It went only after `use-here`.
A dispatcher's `mark taken` on such a device exited with 0, and the caller heard nothing.

**Cause.** Texts, calls and replies take the identity back. Alerts and marks did not, so the app never attached.

**Fix.** They do too.

**Tests.** Both scripts.

**Cost.** An alert or a mark on the old device makes the other step back, as a text does. Until it has attached, that device knows no more of the other's alerts than a restored one with no gateway.

**Also.** `list` and `follow` on such a device were silent, and `calls` blamed the lack of a gateway. All three now say on standard error that another device has the identity, and `follow` does so whenever that happens. Exit codes are as before. The test is `displaced_scripts_say_nothing`.
