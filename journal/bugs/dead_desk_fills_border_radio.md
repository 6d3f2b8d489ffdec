# Calls for a dead desk filled a border's radio

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A desk's gateway was dead, and only a radio with 1% duty led to the neighbour. Eight calls at the other desk used 42 s of its air, and held up a text. Twenty held up an emergency.

**Cause.** [Calls go round](shown_call_stays_in_its_part.md) to a gateway that may be in another part of the county, whole and at each change. A dead gateway looks the same.

**Fix.** Unless a link to some neighbour is up, a note of a few bytes first asks whether that gateway lives, at most every five minutes. Calls go round only to one that has answered.

**Tests.** The script of this name.

**Cost.** One more round trip for the first call. At first no call went round by radio at all, which `a_shown_call_goes_round_where_only_radios_join_the_counties` in `harbor-faults` now forbids.

**What failed.** By radio, only calls that had run out of desks or that the far desk shows went round, only for a new word or mark, and within a share of the border's duty. That passed the test above, but not this script.
With an eighth of the duty by the notes' own size, the air had 30 s. Each note also goes to an heir, and comes back from the neighbour. With a thirty-second it had 15 s, and the text still took over a minute. So it was undone.
