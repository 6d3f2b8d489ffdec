# A closed call came back as new after 14 days

Found by a tester, which is a model.

**How it showed.** An old stick, or a phone that had been off, brought a closed call to a dispatcher who had never had it.

**Cause.** Gateways forgot a call altogether.

**Fix.** They keep its *trace*, which is its marks without its words or replies, until they need the room. A desk seeks a word that is 14 days old at every desk's gateway, so it is new only until one answers.

**Tests.** The script, and `a_phone_out_of_a_drawer_brings_no_closed_call_to_another_desk` in the engine's `calls`.

**Cost.** About 150 bytes for each closed word, within the room that calls already had.
