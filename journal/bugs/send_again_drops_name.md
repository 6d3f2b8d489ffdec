# Sending a nameless call again turned the caller's name off

**Found by** the tester `second-look`, a model, in a fix of [waiting_call_in_backup](waiting_call_in_backup.md). No release has it.

**How it showed.** Ana sent two withheld calls again, a nameless one first. The second, and her later calls, came without her name.

**Cause.** The copy went through the command for a new call, which stores its choice as the setting.

**Fix.** A copy leaves the setting alone.

**Tests.** The last assertion of `a_withheld_call_goes_again_as_nameless_as_it_was_and_with_its_position_while_that_is_recent`, and the script of this name.
