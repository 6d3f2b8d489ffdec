# A desk at a slow gateway read a call's words in random order

Found by a tester, which is a model.

**How it showed.** Six words that another desk had in order came as 1, 6, 5, 3, 4, 2.

**Cause.** The first desk's dates were all in the future by the gateway's clock. So each word had no age, and they were sorted by their hashes.

**Fix.** The desk [reckons better](slow_gateway_backdates_call.md), tries its own clock for a date that is yet to come, and orders words of one age by their dates.

**Tests.** The script, and `a_desk_with_slow_clocks_reads_undated_words_in_order` in the engine's `calls`.
