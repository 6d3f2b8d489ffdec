# An update that splits an area tells one part that the old warning is cancelled

Found by the tester `sirens`, a model. **It is open,** and came with [giving each area its own words](cap_zones_get_each_others_text.md), whose bug was worse.

**How it showed.** An Update had a block for each shore, and told both to leave. The south read its new warning, and beside it the old one as cancelled.

**Cause.** Only one part can keep the old thread. An app can't tell being moved to another thread from being dropped.

**Test.** The script, which is expected to fail.

**Left.** An alert must be able to name the threads that it replaces, which is a new version of its format. Hiding a cancellation that comes with another alert of the same key was rejected, as it would hide real ones.
