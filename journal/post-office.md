# The post office

**The problem.** Played as a resident whose daughter has only SMS or email, the app refused both addresses. After Hurricane Helene most of the 12,000 requests to find people came from relatives elsewhere. A satellite terminal gives one place the internet, with no public address and no port 25. [The guide](../docs/guide/post-office.md) describes what was built.

Only the chosen designs were built. The costs of the others are arithmetic.

## Where it runs

An office is an ordinary app that the plan lists, and a process on that app's interface. A node could have done the job, but nodes read no plaintext, and each would have carried mail libraries. As an app it gets custody, receipts, restores and one sender's share of the air with no new bundle. The phones' engine has only the resident's side.

## Whose answer it is

| option | why it lost |
| --- | --- |
| The sender's address | Anyone can forge one, and two residents may write to one person |
| A plus address with a token | Not every provider delivers those |
| The resident's card, sealed into the address, so that no office needs state | 42 bytes take 68 characters, and an address has 64 |
| **A token in the `Message-ID` and the subject** | Chosen. Replies and bounces both carry it |

The token is a hash of her key and a random number that her app gives the postcard. So every office makes the same `Message-ID` without talking.

A text has no such field, so it needs a code. At first a number's only writer got its texts with none. That rested on absence, and was wrong twice: another office may share the number, and an office that is put back from a copy has forgotten a writer. Now every text needs a code. The price is one more reply from a relative who leaves it out. That reply names the held text as well as the resident, since a bare code is a guess when two are held.

## An office that is put back

It also dropped the answers to postcards that it had forgotten, and those that had yet to go.

| option | why it lost |
| --- | --- |
| Notice the restore, by the gateway's roster or the file's inode | An image of a computer that is both gateway and office puts those back too |
| Seal her card into the `Message-ID` | A text has no room for it, and offices would need a shared key to agree on one id |
| Ask every contact after a restore | The office has forgotten the very people whom it must ask |
| Keep the ledger in the register | It costs air for each postcard at once, in the storm's worst hours |
| **Keep what can't be placed, and let her app remind the office** | Chosen. It needs only the device that will read the answer |

A second reader, which was a model, found that anyone could claim a postcard that never went, under any name, and be offered that number's texts. So a claimed postcard is reached only by its code or token, which only a reader of the real one has.

Each pause between reminders is as long as all since her newest postcard, so an answer waits about that long at worst. That makes 17 reminders in 60 days by IP, and 6 by radio, where the first waits a day.

## A second office

| option | air for each postcard | why it lost |
| --- | --- | --- |
| Her app writes to two offices | Twice as much | Both would send each text, unless they agreed first |
| The offices share their state in the mail account | None more | It fails just when one has no internet, and for SMS |
| **Her app turns to the next after a silence, and offices tell each other** | One more message between offices, usually over IP | Chosen |

The price is that a postcard for a dead office waits until her app is next open. An answer is marked in the mailbox only once a node has saved it, so the mailbox is the queue and no office's disk matters.

## Look-ups from outside

They are off by default. A resident who posts is told that anyone who knows her number can read it, but a gateway also asks for a body in the region, and an office doesn't. They take no family word, which would be read on the way and kept in mailboxes.

## Wrong guesses

- Only a short list of SMTP codes refused a postcard, and any other was an outage. OpenSMTPD answers 524 for an unknown user, so one mistyped address held up everyone. Now a short list is the outages.
- Each waiting postcard had its own timer. Days with no internet would have been days of writes to disk, and postcards would have left out of order.
- A tester, which was a model, lost words three ways: a warning whose first line was STOP, a line that began with `>`, and the answer to a postcard that a restored office had forgotten. Now only a bare STOP is one, only a quotation of the postcard is cut, and the office writes back.
- Debian 12's OpenSMTPD 6.8 fails every TLS handshake, with RSA and EC keys alike. The tests submit through Dovecot, which passes mail to it.
