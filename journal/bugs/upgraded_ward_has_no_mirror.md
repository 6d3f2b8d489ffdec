# An upgraded gateway copied nothing to a mirror of 0.5.0

**Found by** a tester, which is a model, in [a fix](text_copy_behind_video_copy.md) that had not been released.

**How it showed.** During an upgrade of one node at a time, six saved messages were lost with the upgraded gateway.

**Cause.** The mirror's letters had gained a last field, so none of the old mirror's could be read.

**Fix.** A letter may end before that field, which marks a holder of 0.5.0. Such a holder gets whole pieces, and they are compared one by one.

**Cost.** Until that mirror is upgraded, a file's copy can hold up a text's on a slow link.

**Test.** `an_acknowledgement_of_0_5_0_is_read`. The tester's script needs the released program, and is not in `checks/bugs`.
