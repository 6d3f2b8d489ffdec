# The heirs' registers filled a slow link for good

**Found by** a tester, which is a model.

**How it showed.** With no fault, a file never crossed a link of 9,600 bit/s between two towns. Trial 103001097 showed the same.

**Cause.** Each pair of home and heir gave up on a batch after at most 60 s, and then ignored its acknowledgement. Once the link's queue was longer than that, every pair repeated for ever, and added old lists to new ones. The queue held 16 MiB at any rate, and all news went ahead of files.

**Fix.** A sync waits twice the round trip that it last measured, late answers included, and forgets lists that a later digest replaces. Its messages are sized by the slowest link on their way. A link holds only seconds of each kind of news, and files get the share that texts have. [The design](../news-on-links.md) has the reasons.

**Tests.** `a_file_crosses_while_the_heirs_compare_their_registers` in `lab/faults/tests/system/slow_links.rs`, `a_way_that_is_slower_than_the_longest_wait_confirms_rows_in_the_end` in `common/sync`, `news_leaves_a_file_its_share_too` in `carriers/stream`, the trial, and the script of this name.

**Cost, and what is left.** After a mirror's disk has hung, its next silence may be noticed later, as the measured round trip is long.
