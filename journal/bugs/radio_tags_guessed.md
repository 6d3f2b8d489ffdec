# A radio tag could be guessed in a month, and a deputy's in two hours

**Found** earlier, by the models that wrote the product, and listed as a limit.

**How it showed,** by arithmetic. Someone with the region's key can try 60 answers a second against up to 32 batches, or 10 frames a second against a deputy's two bytes.

**Cause.** Nothing counted the wrong guesses.

**Fix.** A modem counts them (`link/guesses.rs`). Past 64 wrong answers, of which it forgets one each 10 s, a right answer counts only just after that batch's own poll. Past 8 wrong deputy tags, of which it forgets one each 10 minutes, it stands in for nobody.
A guesser who keeps under those rates needs about 40 years for an answer, and over a year for a deputy's frame. One who doesn't has a few tries at one batch for each poll.

**Rejected.** Longer tags would add to every emergency and every answer.

**Tests.** `among_many_guesses_even_the_right_answer_counts_only_after_its_poll` in `carriers/radio/tests/radio/forgery.rs`, and `a_twin_takes_nothing_while_wrong_tags_keep_coming` in `deputies.rs`.

**Cost.** Under such a flood, word from a slow disk waits for the next poll, and a missed emergency is repeated where a twin would have taken it. Jamming does worse.
