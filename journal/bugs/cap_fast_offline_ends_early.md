# A CAP warning that a fast device opens with no gateway ends early

Found by the tester `last-look`, a model.

**How it showed.** A laptop that was 5 hours fast opened a warning with 5 hours and a minute left while its gateway was off. The gateway came back at once, and a minute later residents had it as expired. 85cb530 has it too.

**Cause.** With no gateway the lifetime counts from the fast clock. `Term::advanced` only moves a date later, so a gateway mends a slow clock and not a fast one.

**Fix.** None yet, and **it is open**. Counting from the file's `sent` until a gateway is heard might mend this and [the cancelled zone](cap_fast_offline_update_cancels.md).

**Test.** The script of this name, which is expected to fail.
