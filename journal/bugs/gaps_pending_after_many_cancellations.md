# Gaps stayed pending after many cancellations

**Found by** a model that read the code, and reproduced by the test below.

**How it showed.** Of eight cancelled texts, five were shown as on their way after a later one had come.

**Cause.** A message names three runs. The app sent a blank for the rest only if they were replaced check-ins.

**Fix.** It does so for cancelled messages too, whenever a receipt has made room for one that a later message stands behind.

**Cost.** One short message for each three runs that are left.

**Tests.** `no_gap_stays_pending_after_more_cancellations_than_one_message_can_name`.
