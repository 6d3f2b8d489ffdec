# After a radio outage, an alert came minutes after the first text

Found by the tester `calls`, a model.

**How it showed.** An island's radio was out for under five minutes, in which an alert was issued. An emergency then crossed in a second, and the alert took 222 s.

**Cause.** Summaries back off to 20 minutes, and nothing but another summary brought them forward. Neither end knew that there had been an outage.

**Fix.** The first frame from a neighbour since the latest bulletin brings the summaries back to at most 30 s apart (`Trickle::hasten`).

**Test.** `a_neighbour_who_is_heard_again_after_an_outage_soon_has_the_alert` in the stack's tests, for four lengths of outage.

**Cost.** A few more summaries, of about 20 B, for each neighbour that is first heard over a minute after a bulletin.

**Left.** A neighbour that comes back and says nothing still waits for the next summary.
