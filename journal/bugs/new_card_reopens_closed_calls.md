# A new card reopened closed calls

Found by a tester, which is a model.

**How it showed.** They came as new at a gateway that had not had them.

**Cause.** An unlisted key's close counted only where she was known as the holder.

**Fix.** A mirror, or a gateway of a desk that shows the call, takes its first copy with all signed marks. Any other gateway, and any later mark, is judged as before.

**Test.** `a_close_stands_once_its_dispatcher_has_left_the_list` in `crates/resident/engine/tests/calls/successors.rs`.

**Left.** A desk that knew the call as untaken, and hears of both the take and the close only after her removal, keeps it as new until a colleague of hers signs for it. It can't tell that from a thief's close.
