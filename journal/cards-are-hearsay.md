# Whose word a card is

**The problem.** A card's check needs no secret, so anyone can change its home or its walk-up mark. Five testers' scripts stopped a contact's mail that way. The testers were models.

**Options.**

| option | cost | why not, or why |
| --- | --- | --- |
| Sign cards | 64 bytes more on each card and each entry of a list | Every card that is already printed has no signature, and must go on working |
| Take the home only from the contact's introduction | None | Someone who only answers never introduces himself. So a false mark would stay, and a false card that came while the first text was on its way would be locked in by his receipt |
| State the card in every first receipt | A veil of 66 bytes for each new conversation | Radios would pay in every conversation for an attack on a few |
| Ask the key when others' words disagree | Two handshakes, and only then | Chosen |

**How it works.** An answer proves that the home reaches him, so cards stop counting then. A conflicting home or an unproven mark is kept as a *rumour* (`client/rumours.rs`), and the app sends a greeting to each home that was named, once in each run.
His greeting in return has his veil. A walk-up identity greets unasked whoever first writes to it, as their card may have been stripped of the mark. That costs it one handshake for each such conversation.

**A wrong guess.** The first plan was to seal waiting messages again whenever a card changed the home. A false card would then have moved mail that was on the right way. They are sealed again only on the key's own word.
