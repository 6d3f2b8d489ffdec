# A full node dropped the copies that stood behind a relay

**Found by** a tester, which is a model, on real processes.

**How it showed.** A gateway that was 86% full had handed three texts to a relay, which was destroyed. Their reader, attached at that gateway, got one.

**Cause.** A shadow had one try at the store.

**Fix.** A shadow that finds no room stays for its life, is tried at each review, and is shown to an attached reader meanwhile.

**Tests.** The script.

**Cost.** None.
