# A deleted file still went to a group

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** A video with two copies refused and two saved could be deleted, and then went on and could not be stopped.

**Cause.** Erasing looked at the line's state, and not at its copies'.

**Fix.** A line stays while any copy is on its way.

**Tests.** The script of this name.
