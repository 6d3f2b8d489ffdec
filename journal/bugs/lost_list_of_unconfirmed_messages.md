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

## An emergency's page

An emergency was at first called saved whatever became of its page, and such pages had a pool of their own: 72 MiB, and a third of the quota. Four keys that stay attached can fill that with false pages, as a node can't read them. The true page was then dropped in silence.

| option | why not, or why |
| --- | --- |
| Put the emergency off, as a text is | A stranger could then hold up every emergency |
| Let the page push out the longest silent resident's | A node can't tell a false page from the only trace of an expired emergency |
| Mail the page to its owner | Her app is attached, and would take that mail at once |
| Hold a refused page with its session until an emergency follows | It spares a wait for the word "saved", but 131,072 sessions could hold 256 MiB |
| A stored emergency brings room for its sender's first two pages | Built, in `apps/listing.rs`. Each 4 KiB of that room costs a flooder a key and a stored emergency |

The emergency is stored and sent at once. If its page was refused, the app is asked for all again within 2 s, and only then hears "saved". That room has a limit too, and past it the emergency travels and is not called saved, which is true. Both tests, in `tests/node/mirrors/lists.rs` of the node's core, failed before.

### Three faults in that fix

A second reader, a model, found them in the code. The two new tests in the same file failed before.

| fault | now |
| --- | --- |
| That room had no limit on disk, and a page outlasts its emergency. After 300 keys had each sent and released one, a store of 1 MiB had no room for true emergencies | Such pages are written only while all pages take at most half of the quota |
| "Saved" waited up to 2 s after a refused page | The app is asked at once when its first emergency brings the room |
| A page that never fits was asked for every 2 s without end | The wait doubles up to 256 s |

We did not end the room with its emergency, as a page that is already written may be the only trace of an expired one. The price of the limit is that keys with an emergency each can use that room up: by arithmetic about 600 at a store of 16 MiB whose first third is full of false lists. A true emergency is then stored and sent, and is not called saved.
