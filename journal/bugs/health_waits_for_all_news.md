# On a busy link, the reports for `harbor watch` waited for all other news

**Found by** a model, as what an earlier fix had left.

**How it showed.** Across 2,400 bit/s, while heirs compared the registers of 800 residents, each town found the other overdue after five minutes.

**Cause.** They were asked for only when the router had nothing to say.

**Fix.** On a link they go before the node's routine news for one second in seven.

**Tests.** `reports_of_health_pass_the_registers` in `harbor-faults`.

**Cost.** Other routine news may have a seventh less.
