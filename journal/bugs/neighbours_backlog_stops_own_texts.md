# A neighbour's waiting texts kept a county's own off the air

**Found by** a tester, which is a model, on real processes.

**How it showed.** Another county's residents wrote more texts than their share of a channel with 1% duty. A short text of the county's own then stayed saved, with a third of the allowance unspent.

**Cause.** The modem waited for the duty of a whole turn, whose size counted the deferred texts behind hers.

**Fix.** While a station lacks duty for a whole turn, texts that are due within five minutes of now go without those behind them. An allowance of under 90 exchanges still waits.

**Tests.** `a_text_takes_the_duty_that_a_deferred_backlog_has_left` in `harbor-radio`, which failed without the fix, and the script.

**What failed.** The station first remembered how far ahead it had sent texts. A new tester's `restart_puts_own_text_behind_backlog` showed that a restart or a new plan forgot that. Sending any head of a queue as soon as it fits was ruled out by reading. In a storm, each text would pay for its own request and answer.

**Cost.** None is known.
