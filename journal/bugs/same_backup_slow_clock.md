# Two restores of one backup made the same envelope

**Found by** the tester `clients`, a model. Seed 589 of the client's random test had shown the same clash.

**How it showed.** A laptop with a dead clock battery was restored twice from one backup. "We are safe" was Delivered both times, and shown once.

**Cause.** A series was named by the millisecond in which it began. On a slow clock that is the backup's own time, so both lives had one series, and the same words made the same bytes.

**Fix.** A series' id is the second at which it began, above 24 random bits. An id still has to rank: the recipient calls the gaps of lower series superseded, and can't begin one below those that
it has forgotten. So a recipient who gets an offer in a lower series answers `Overtaken`, with its highest, and a sender who still awaits that answer begins a series above it.

**Not chosen.** A wholly random id, with the recipient ranking series by arrival. A slow first message of an old series would then supersede the live one.

**Cost.** Two more bytes in each introduction and offer after a restore. A restore on a slow clock may take one more round trip, and give a second notice. `Overtaken` is a new kind of handshake.

**Tests.** `two_restores_at_one_reading_of_the_clock_make_two_messages_of_the_same_words` and `a_series_that_begins_on_a_slow_clock_ends_up_the_latest`, in the client's `series.rs`.
