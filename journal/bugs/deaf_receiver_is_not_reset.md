# A deaf modem with no mail of its own was not reset for minutes

**Found by** a tester, which is a model, on real processes.

**How it showed.** A receiver hung while an emergency was on its way to that node. In about half of the runs it was not reset within five minutes, also under 0.5.0.

**Cause.** A node finds its deafness by eight frames with none heard, and an idle node sends ever more seldom.

**Fix.** A modem that has heard no frame for 150 s probes the neighbour that it heard last (`Radio::check_hearing`). If no answer comes, the usual tries make up the eight frames. The daemon asks for this. The simulator doesn't, as its receivers never hang.

**What was passed over.** A reset after each silence needs no air, but detaches a sound modem for seconds every few minutes, and each return says hello twice.

**Tests.** The script, and `a_modem_that_has_long_heard_nothing_asks_for_an_answer_within_a_small_part_of_its_duty` in `harbor-radio`.

**Cost.** Two short frames every 150 s on a channel that is otherwise silent, and at most 1% of a modem's duty, so at 1% duty a hang takes over ten minutes to find. Simulated figures lack that air. An idle node now also finds that such a neighbour is off, and tells the region. Its residents' apps may then look for another gateway, so `alert_after_radio_outage` now keeps its resident within reach of her own alone.
