# A call that is brought to a host is shuffled for later dispatchers

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

- **Class:** WRONG. It breaks C10 and B5.
- **Trigger:** plain use in an evacuation: a call of several messages is written with no gateway, and she then reaches a treaty county.
- **Steps:** Ana writes six messages of a call, a second apart. She attaches at Hill, where Hal's app shows them. His colleague Ida then starts hers.
- **Effect:** Ida reads them as 0, 5, 4, 1, 2, 3, and in another order on the next run. The first dispatcher has the true order. In a load run, the next desk had them shuffled too.
- **Cause (read):** `bring_waiting_calls` has `Engine::take_plea` (`resident/engine/src/engine/gateways/pleas.rs`) make them all at one `now`, and `client/calls/showing.rs` (line 44) sorts a table's words by age, so they tie. Each needs its own time.
- **Repeats:** 2 of 2, and for two callers in a load run. The control passes. **The script reaches no verdict on 0.5.0**, probably as that brings no call to a host (`offline_visitors_call_goes_home`).

**It is open,** and no fix has been tried. Its script, `brought_calls_shuffled`, is expected to fail.
