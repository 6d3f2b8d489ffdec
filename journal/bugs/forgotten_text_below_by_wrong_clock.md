# A forgotten text stands below a newer one if a clock is a little wrong

Found by the tester `last-look`, a model.

**How it showed.** "Come to the house" lay at a gateway that was off, and its sender restored a backup and wrote "Do not come". With any of the three devices' clocks a minute or more off, the older text ended as the last line. 85cb530 has that order with right clocks too.

**Cause.** `seam_below` lifts a text only if its age shows it to be older. Where its date can't be used, that age lacks the time for which a node was off.

**Fix,** for the reader's clock. An app whose own clock is in doubt also reads both dates against its gateway's. That clock's error cancels out, provided that both dates are to the second and it was not set between them.

**A wrong turn.** At first the later of the reader's and the gateway's clocks was used. The test of mixed errors showed two ways in which that lifted a new text: a clock that was fast by 400 days and then by 9, as dates come round,
and a laptop and a reader that were both a minute fast.

**Cost.** A field in a seam's record.

**Tests.** The script, and `a_forgotten_text_stands_above_a_newer_one_though_their_readers_clock_is_wrong` in the client's `seams.rs`.

**Left.** In these cases the forgotten text stays at the end, where it came.

| case | why | test |
| --- | --- | --- |
| Its sender's clock was wrong | It has no date, and nothing else has the time that it lay | `known_issue_a_forgotten_text_from_a_wrong_clock_stands_above_a_newer_one` |
| The reader's clock or their gateway's is up to 60 s slow, and the two texts are closer than that | To believe the later clock would [lift new texts](slow_phone_text_above_old.md) | `known_issue_a_forgotten_text_stands_above_one_of_seconds_later_for_a_reader_who_is_a_little_slow` |
| Its sender's gateway was up to 60 s fast | [A sender dates by the later clock](forgotten_text_below_by_fast_gateway.md) | `forgotten_text_below_by_fast_gateway` |
| It was written for the radio | It is dated only to 20 minutes | `forgotten_radio_text_stands_below` |

**Tried for the radio, and not kept.** In `date`, a text got a slot only if its node expected a wait of 20 s or more, and otherwise its second, for 2 more bytes. The script then passes, as do the client's tests.
But a storm's radios have longer waits, so the fault would stay just when gateways lose power. And the new sizes changed the course of two saved fault trials, of a lost message and of a forger's line, which then passed
with their causes unmended. To date every text to the second would cover storms too, for 2 bytes on the 18 that a text by radio carries besides its words. Its cost in a storm has not been measured.
