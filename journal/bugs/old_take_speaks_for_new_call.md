# A take from days ago spoke for a caller's next call

Found by the tester `handset`, a model. 85cb530's page passes.

**How it showed.** Ana closed her app at "Taken", and Maria closed the call. Four days later Ana called again. Her page said that Maria had taken that call, and went on saying so once it was closed.

**Cause.** The close expired unread, and nothing asked for it again. The old call so stayed open, each new one followed it, and a take speaks for the words that follow it.

**Fix.** A line that a desk has had for over 72 hours no longer counts as open, so the next call stands by itself. An app that attaches with such a call also asks its desk, once in each run, and gets its marks again.

**Tests.** The script, and `a_take_whose_close_has_expired_unread_does_not_speak_for_the_next_call` in the engine's `calls/words.rs`.

**Cost.** More words after three silent days are a new call, with the alarm. Past 14 days no desk is asked, and the old line stays at "Taken".
