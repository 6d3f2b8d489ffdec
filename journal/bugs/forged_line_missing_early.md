# A forgery's line turned missing after five minutes

**Found by** fault seeds 54009887 and 54012613, and traced by a model. **It is open: it is the forgery's line of [sender_left_recipient_restored](sender_left_recipient_restored.md), under another verdict.**

**How it shows.** "Marked missing within its lifetime", at a position that no message ever has.

**Cause.** A recipient has been restored, and a contact has yet to answer the word of that. The forger puts other bytes into an emergency's envelope that lives for 320 s. They happen to name that contact's handle, and don't open,
so the app shows a line for locked mail. The line turns missing when that envelope expires, while all of the contact's true messages are alive.

| seed | forged delivery | line | missing | without the forger | without restores |
| --- | --- | --- | --- | --- | --- |
| 54009887 | 1842.749 s, aged 4 s | 1842.750 s | 2158.7 s | passes | passes |
| 54012613 | 89.976 s, aged 69 s | 89.976 s | 340.5 s | passes | passes |

With the usual lifetime such a line is still pending when a trial ends, and the checker notices it only if the contact has sent nothing. Shrinking either seed leads to that verdict. So the verdict is right.

**Considered, and not taken.**

| change | why not |
| --- | --- |
| The line waits for at least the usual lifetime | Both seeds should pass, but the false line would stay for three days, and a true one for a brief text would be missing days late |
| No line for bytes that are too short to be a message | These two forgeries have 19 and 17 bytes, but a forger can send more |
| Later locked mail extends the line | The line is for the first envelope, which truly is lost at its expiry. A line that waits longer can be closed by a later text, and that loss would be silent |

**Tests.** The two trials are saved in the fault simulator's `tests/late`, as `known_issue_a_forger_brings_no_brief_line_after_*`. The direct test is `known_issue_a_forgery_brings_no_line_just_after_a_restore`.

**Since closed,** by a fix or a proof. See [conversation-log](../conversation-log.md).
