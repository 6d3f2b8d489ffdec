# Words that were written at home went to a host that she had left

A tester, which is a model, found it. The fix for [Send again](call_sent_again_goes_home.md) caused it. Her first command at home wrote in the thread of calls. It timed out, and the host's desk got the words as a new call on her return.

**Cause.** With `--to`, the command did not wait to learn where she was. Nothing ended the copy that waited for the host.

**Fix.** It waits as `call` does. A call that waits for a county out of reach is given up once a desk shows its copy.

**Test.** The script of this name, and `a_call_that_was_made_on_the_road_goes_to_the_desks_where_she_arrives` in the engine's `tests/travels`.
