# A gap was shown for a replaced check-in among the texts of two lives

**Found by** the client's random stories, and traced by a model.

**How it showed.** Every text had come, and one gap stayed pending.

**Cause.** The word that the check-in was replaced found a gap that led to the other life, and was taken to be covered by it. That life then filled the gap, and a late text opened a new one.

**Fix.** Where marks prove that the two lives had already parted, the replaced check-in gets a hidden line of its own.

**What failed.** Giving it that line whenever the gap led to another life, or lay above a divider. The check-in may be an ancestor of both lives, and in 36 of 1,845,264 orders it then stood below a descendant.

**Tests.** `replaced_check_ins_leave_no_gap_among_the_texts_of_two_lives`.
