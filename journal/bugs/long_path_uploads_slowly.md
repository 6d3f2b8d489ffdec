# An app with a round trip of over a second moved 512 bytes in each

**Found by** the model that fixed [`uploads_shut_out_emergencies`](uploads_shut_out_emergencies.md), as a cost of that fix.

**How it showed.** Over a satellite, a photo of 1 MB took most of an hour.

**Cause.** Any answer that took over 1 s counted as a crowd's queue, and shrank the window to its least.

**Fix.** If a link's quickest answer took 0.9 to 4 s, only one that is a tenth slower than that counts as a queue. Pieces stay small there, so that their own sending time is not mistaken for one. In the model of the tests such a path carries 8 KB in a round trip at 1 Mbit/s, and over 2 KB at 64 kbit/s.

**Tried.** An app that joins a crowd takes its queue for the path, so we let each such window drain every six round trips and measure again. With newcomers every 2 to 60 s that shortened the queue by 0.2 s at most, and was taken out.

**Tests.** `a_path_of_over_a_second_carries_many_pieces_in_each_round_trip`, and `latecomers_who_take_a_crowds_queue_for_their_path_still_leave_time_for_pings`, in `common/applink/src/window.rs`.

**Cost.** In that model, twelve uploads on 48 kbit/s keep a queue of 2.0 s, where it was 1.2. At 64 kbit/s and more it is unchanged once they have settled.
