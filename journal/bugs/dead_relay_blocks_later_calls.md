# One radio relay that dies with a desk's note stops all later calls from moving to that desk

**Found by** a tester, which is a model, on real processes. These are its notes.

- **Class:** STALL (calls reach no person).
- **Promise:** C1, C7 "after an untouched minute it also goes to the next desk", M1, N20.
- **Trigger:** one ordinary fault. Radio joins two desks by either of two relays, and one relay loses power while it holds a note. By the code, losing the note's acknowledgement does the same.
- **Steps:** nobody is at Maria's desk. Ana calls. The relay that has taken the move dies before it has passed it on. An emergency text crosses by the other relay, so the hall knows of the death. Dee calls.
- **Effect:** Tom, whose app is attached, gets neither call, while emergency texts cross in seconds. No problem is listed. By the code the repeat comes after up to 12 hours at 1% duty. Marks and replies for that desk queue behind the same note (C3, C14).
- **Cause:** `node/core/src/apps/desks/peers.rs`: one urgent note may be under way (`most_under_way: 1`), and `Way::pace` repeats it only after the square of a full note's toll. `review_way` resumes it only if the *gateway* was out of reach, which is all that the fix for `lost_note_blocks_later_calls` covers. A lost node on the way is no evidence here, as it is in `upkeep/evidence.rs`, and notes have no shadows.
- **Repeats:** 2 of 2. In a watch of 35 minutes Tom still had neither call. At 10% duty both came, within a run of 9.5 minutes. The control (the relay dies 30 s later, holding nothing) passes. It takes about 6 minutes; WATCH and DUTY change it.
- **Older programs:** 867559bb and 0.5.0 both show it.

**It is open,** and no fix has been tried. Its script is expected to fail.
