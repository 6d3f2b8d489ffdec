# An evacuee could read a contact's mail, and not answer it

**Found by** a tester, which is a model, on real processes.

**How it showed.** Her host had no treaty with the contact's county, though her own had. Her texts, emergencies and receipts stayed "saved".

**Cause.** The host had no row for the target, and so no route. Mail for her came by way of her home, and nothing did the same for hers.

**Fix.** Her gateway addresses such a bundle to her home (`senders_home` in `border/ways.rs`), which sends it on as it does any mail that came on a stale hint. The host's own residents gain no way by this.

**Tests.** `borders.rs` in `harbor-node`, and the script.

**What is left.** If her whole county is gone, no treaty carries that mail.
