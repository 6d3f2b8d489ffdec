# A sender of over 31 KB can wait hours on idle air

**Found** earlier, by the models that wrote the product, and listed as a limit. **It stays:** we traced it, and the one cure that we found harms others.

**The trace.** One sender writes texts of 4 KB at once, over one idle hop of 3 kbit/s with a duty of 10%, in the simulator. The hour's allowance is 324 s.

| sent | air that it takes | the last is delivered after | the same, with no duty kept for others' texts |
| --- | --- | --- | --- |
| 24 KB | 75 s | 87 s | 87 s |
| 40 KB | 126 s | 357 s | 357 s |
| 60 KB | 191 s | 432 s | 432 s |
| 100 KB | 324 s | 3,885 s | 585 s |
| 200 KB | 652 s | 8,159 s | 4,261 s |
| 400 KB | 1,309 s | 19,409 s | 11,611 s |

So passing 31 KB costs minutes. The hours come from the duty: the air is idle because the modem may not send, and the law alone makes 400 KB take three hours.

**Tried.** Excess leaves a quarter of the allowance for texts that nobody has foreseen, which is the rest of the wait. The last column is without that. But then twenty short texts that a neighbour wrote 20 minutes after the 400 KB waited 2,441 s, where they wait 23 s. Spent duty can't be taken back, and no node knows whether such texts will come.
