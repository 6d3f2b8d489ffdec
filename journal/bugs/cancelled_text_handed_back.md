# A mirror handed back a cancelled text

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** Ana cancelled a text while the mirror was off. Her gateway restarted, the mirror returned, and Ben was shown it.

**Cause.** A ward takes back whatever it lacks in a later run, and kept no record of a release.

**Fix.** A release that a holder hasn't acknowledged within a second is written down until the message would have expired. So is that of a message from before the start, while a possible holder is out of reach. Submitting it again undoes that.

**Test.** `a_mirror_that_was_off_hands_back_only_what_was_not_released` in `crates/node/core/tests/node/mirrors/accounts.rs`, and the script of this name.

**Cost.** There is a new type of record, and those take under 1% of a store.

**Later.** A mirror that is up for a minute while its ward is down still sends its copy on, as it can't know. The ward now drops that copy if it comes back there (`what_was_released_stays_so_although_its_mirror_has_sent_it_on_meanwhile`). It lets a repair pass, as an app that has gone back to a backup may want the message again. A reader who attaches while the ward is down still gets the text, and its sender's app says that it may still arrive.
