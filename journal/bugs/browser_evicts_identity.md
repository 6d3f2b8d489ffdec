# A browser can erase a phone's identity and messages

**Fixed for a prepared phone's identity, and otherwise a limit.** It was listed by the models that wrote the page.

**How it shows.** Safari erases a site's data after 7 days of use without a visit, a private tab does when it closes, and any browser may when the phone is full.

**What the page does.** Before an identity is made, the prepared app asks to be put on the Home Screen. At each start with an identity it asks for persistent storage, which browsers offer only over https, and so not to a walk-up page. It notices an erasure while it runs, and says so. Both kinds can save a backup.

**Why a walk-up page can do no more.** Take two phones. One had an identity, and its browser has erased all of the origin's data. The other never had one. The page gets the same code, the same empty stores and the same answers from a gateway on both, and only the first may have the keys.
So the keys must come from outside the browser's storage, which leaves the resident or the network. From the resident, that is a file or a secret, which is the backup. From the network with no secret of hers, the second phone could ask for them too.

**A prepared app could.** A second reader, which is a model, pointed out that a passkey is outside the origin's storage, and could yield a new identity's seed by WebAuthn's PRF. It needs https, would not save the messages, and may be synced by the platform, so it would be a choice for the resident. That is what was built. The difficulty is that most passkeys can store nothing once their key is known: the user handle is fixed first, and its maker can read it. So a new identity's secret is derived from the PRF's output, and the handle has only her name and home. An identity that exists already is sealed into the passkey's large blob, where there is one. Two passkeys, with one holding what the other seals, would work everywhere, but she would have to pick each in turn. It was tried only with Chromium's virtual passkeys.

**Test.** `phones/passkey.test.js`, and `engine/tests/people/passkey.rs`.
