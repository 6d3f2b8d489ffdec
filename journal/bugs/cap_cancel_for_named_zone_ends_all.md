# A cancellation for one named zone ended the warning in all

**Found by** a tester, which is a model, on real processes.

**How it showed.** A warning named two zones by their codes, and drew neither. A cancellation for one of them ended it for the whole region, with no word to the alerter.

**Cause.** An area with no outline stands for the whole region, for a cancellation too.

**Fix.** The plan doesn't say where a zone lies. So such a file is refused if it leaves out a code of the warning, and the message says that `--everywhere` ends all of it. An app that never read the warning's file compares the digests of the two areas.

**Tests.** `a_cancellation_for_one_of_two_named_zones_ends_nothing_unless_it_is_meant_for_both` in the engine's `tests/alerts/cap_intents.rs`, and the script.

**Cost.** A colleague needs the flag for a cancellation that only words the same zones otherwise. If the cancellation is opened before the warning, the warning's file is still refused as replaced.
