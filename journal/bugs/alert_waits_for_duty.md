# An alert waits for duty that emergencies have spent

**Open. No fix has been tried yet.**

**Found** earlier, by the models that wrote the product, and listed as a limit.

**How it shows.** 200 emergencies spend the hour's allowance of the only modem into a town. An alert that is issued 9 minutes later has not crossed after 10 more. With 5 emergencies it crosses.

**Cause,** as read. Alerts share the emergencies' reserve (`carriers/radio/src/access/duty.rs`), and nothing is kept back for them alone. The run that first showed it had [another cause](../spreading.md#alerts-that-waited-for-duty), which was mended.

**To try.** A few seconds of each modem's allowance that only new alerts may spend. Emergencies would lose that much, which matters most where the allowance is a few frames.

**Test.** `known_issue_an_alert_crosses_a_modem_whose_duty_emergencies_have_spent`, in the fault tests' `alerts.rs`.
