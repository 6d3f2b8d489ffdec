# "Saved" was said before anything could tell a restored app of the message

A restored app learns of the messages that its backup lacks from the *pages* of a list, which it leaves with its gateway. Those were a courtesy, and "saved" did not wait for them. Reading found six ways to lose one, and so the report of an expiry.

| how | cure |
| --- | --- |
| The app sent a page after its text, and in the link's last lane | Pages go ahead of the next message. An emergency has pages of its own, so it waits for no other |
| A page that had lost two traces and gained one counted as shrunk, and was written up to 5 s later | A message's sync takes all of its sender's changed pages |
| The mirror got a page after 2 s, or 60 s on a slow link, while the app said "in two places" | The count is two only once the mirror has the list as it was then (`mirror/lists.rs`) |
| A page's old version left the disk and the mirror before the new one was there | The record is replaced in place, and the mirror keeps the old version until it has confirmed a later one |
| Past a thirty-second of the quota, pages were only in memory | They have a quarter. Past that, texts wait in their apps |
| Past 48 MiB, the longest silent resident's were forgotten | They become mail to her, with the longest lifetime |

We thought of putting each trace in its text's record. That is the fewest bytes, but a text that has left by IP has no copy at the mirror, and what a restored app concludes from a later page would have had to be designed again. We also thought of never letting a list go. Keys are free, so a stranger could then stop all saving for good.

The price is one small write at the mirror for a text that leaves by IP and is not settled within 20 ms, and that wait in its "saved". A gateway that has no mirror has no second place for a list, and [the app says so](../../docs/limits.md#backups-and-devices).
