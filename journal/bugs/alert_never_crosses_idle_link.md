# An alert never crossed a link that carried no mail

**Found by** a tester, which is a model.

**How it showed.** Two towns shared 4,800 bit/s. A later text crossed in under 20 s, and the alert not in 6 minutes.

**Cause.** Alerts and plans were asked for only when the node's other news had run out, which [it never did](registers_drown_slow_link.md).

**Fix.** On a link, alerts and the summaries that ask for them have a window of their own beside that of emergencies. An alert also passes a plan that waits, and a plan passes the node's routine news.

**Tests.** `an_alert_passes_the_registers` in `lab/faults/tests/system/slow_links.rs`, and the script of this name.

**Cost, and what is left.** An alert that passes a plan is sent again behind it, as only that plan may name its alerter.
