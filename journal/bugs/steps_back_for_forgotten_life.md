# An app steps back for a life of its own that it has forgotten

**Open.** Found by fault seed 2006 with `--with restores`.

**How it shows.** An app takes its identity over, and is then put back unnoticed to before that. It attaches at a node that has not heard of the take-over, and the note comes a moment later. The app says that its identity is in use on
another device, and gets no mail until its resident writes or takes the identity back. In the trial nobody does, so a receipt never comes. Nothing is lost.

**Cause.** A signed note of a higher era that comes after attaching is just what a second device's restore looks like.

**Not tried.** The app could test such a note, as it does one that comes by radio, if it is dated before its own. That brings back a part of [slow_second_device_steps_back](slow_second_device_steps_back.md): a lost phone would
outbid a spare whose clock is slow, and keep the identity if the spare had been closed meanwhile.

**Test.** `known_issue_an_app_does_not_step_back_for_a_life_of_its_own_that_it_has_forgotten`, in the client's `devices.rs`.

**It has a cure, which was not built.** A second reader, which is a model, saw that the two stories differ in which machine signed the note. A note could carry 4 bytes of a keyed hash of the machine's id and the folder's path, and an app would outbid one with its own mark. A browser has no such id.
