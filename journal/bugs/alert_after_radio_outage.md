# After a radio outage, an alert came minutes after the first text

Found by the tester `calls`, a model.

**How it showed.** An island's radio was out for under five minutes, in which an alert was issued. An emergency then crossed in a second, and the alert took 222 s.

**Cause.** Summaries back off to 20 minutes, and nothing but another summary brought them forward. Neither end knew that there had been an outage.

**Fix.** The first frame from a neighbour since the latest bulletin brings the summaries back to at most 30 s apart (`Trickle::hasten`).

**Test.** `a_neighbour_who_is_heard_again_after_an_outage_soon_has_the_alert` in the stack's tests, for four lengths of outage.

**Cost.** A few more summaries, of about 20 B, for each neighbour that is first heard over a minute after a bulletin.

**Second fix.** A neighbour that came back and said nothing, or that had only been deaf, still waited up to 20 minutes. It can't know what it has missed, and nobody knows that it has. So for an alert's first day, summaries stay as close
as 0.2% of the channel and 5% of a modem's duty allow, and at least a minute apart. That is about 70 s on a 3 kbit/s channel, and 5 minutes at a duty of 1%.
`a_neighbour_who_comes_back_from_an_outage_and_says_nothing_has_the_alert_in_two_minutes` shows it. The cost is that air, on the days that have an alert.
