# Short windows carried the same pieces again and again

**Found by** the test `receipts_are_not_kept_out_of_the_window_by_copies_of_the_texts_that_they_answer`, once the lab's apps were restarted before each story. It allows 15 calls of 15 s at 9,600 bit/s for 40 texts of 4,000 B. A restarted app's few more bytes make each text five pieces in place of four. 0.4.0 was over that limit too, on 7 of 16 seeds.

**Causes.** A trace of every transfer showed two.

1. The dialler sent a bundle's first two pieces before it had heard which of them the neighbour held.
2. A bundle that the window closed on went behind all others of its own second. Half-sent bundles piled up, until the neighbour, which keeps eight, forgot some.

| change | calls needed, over 16 seeds | seeds over the limit |
| --- | --- | --- |
| None | 16 to 17 | 16 |
| No piece before the neighbour's first answer | 15 to 18 | 15 |
| An interrupted bundle goes first | 17 to 18 | 16 |
| **Both (chosen)** | 15 to 16 | 1 |
| The last piece takes up to 128 B more | 15 to 17 | 6 |
| All three | 14 to 15 | 0 |

Neither chosen change gains anything alone, as each bundle that is resumed first loses two pieces to the first cause. The longer last piece suits only lengths like this test's. A window of three pieces in place of two gained nothing on a variant of the test, and nor did reading a bundle's due time on the store's clock alone.

**Cost.** On a link with a window, a bundle that goes in pieces waits one round trip at the start of a call. Emergencies are too small for pieces.
