# An emergency is shown above earlier texts when a group post waits

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

- **Class:** WRONG. It breaks B5 and M6.
- **Trigger:** plain use with no gateway in reach.
- **Steps:** offline, Ana posts to a group that has Ben, writes him "We are fine here", and then the emergency "Trapped on the roof". Her app attaches.
- **Effect:** Ben reads "Trapped on the roof" and then "We are fine here", for good and with no divider. Ana reads the true order. **With a check-in in the text's place, Ben's `family` gives `is_safe: true` and no emergency for her** (one run), which brings back `family_drops_emergency`.
- **Cause (read):** `Engine::must_hold` (`resident/engine/src/engine/held.rs`) holds `Admitted` for the post and each later draft to that person. `has_unsealed_post` (`client/groups/acts.rs`) exempts an emergency, so `handle_admitted` (`client/send.rs`) seals it first, with the lower number. An emergency's admission could end the wait for that contact, or seal the private drafts before it.
- **Repeats:** 3 of 3, and 5 times by itself in two load runs. The control passes. **0.5.0 passes: a regression.**

**Fix.** An emergency still passes a waiting post, but waits with an earlier text to the same person.

**Tests.** `checks/bugs/app/emergency_above_earlier_text.py` failed before and passes now. No new tester has tried the fix.

**Cost.** Such an emergency can wait up to 10 s, while the app collects its mail. Ending that wait instead could give the post to a removed member.
