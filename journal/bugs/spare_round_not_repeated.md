# A message never crossed a split county once its spare was lost

**Found by** the fault simulator's new kind `splits`, with seeds 301061 and 301111.

**How it showed.** It was never shown, though links joined both parts for three days.

**Cause.** Its origin was also its heir, so the message waited there and had no repair. A spare went round only once.

**Fix.** `border/rounds.rs` sends the spares of a message again after 5 minutes, and then at three times its age, up to 8 hours. A receipt that its app makes again goes round again too.

**Tests.** `a_spare_goes_round_again_if_the_far_border_was_down` in `harbor-faults`.

**Cost.** About a dozen more sets of spares for a message that is never answered. A backlog on the air puts each off by up to 8 hours.
