# No alert or plan crossed a foreign link whose ends call hours apart

Found by the tester `ferries`, a model.

**How it showed.** Two gateways called at a foreign bundle node two hours apart. A text crossed, and an alert and a plan never did.

**Cause.** A bulletin goes in answer to the far end's summary. Both were sent with a control message's lifetime of an hour.

**Fix.** The spread tells the link how long its messages are worth keeping: an alert for the rest of its life, and the others for a week. So that they don't pile up, summaries to a silent far end slow down to one an hour, and a pile of them is answered once.

**Test.** Both tests of `link` in `harbor-spread`, and the script, which also covers the wiring.

**What was passed over.** A longer life for all news would bring days-old clock readings, loads and ended alerts. So notes of moves still last an hour there.

**Cost.** An alert's time at the relay is not added to its age, so beyond it nodes keep the alert for that much longer.
