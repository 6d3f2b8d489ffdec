# A mirror's copies of delivered texts held newer mail up until it expired

**Found by** the fault simulator, with seeds 700789, 700383, 700786 and 700898 among full stores.

**How it showed.** In the first a text was never shown, and in the second only after 39 hours. In the others, mail waited some minutes beside a link of 9,600 bit/s.

**Cause.** In 700789 the fiber between a gateway and its mirror was cut, and the mirror restarted. It had no word of its ward, so it sent on all its copies: long texts for the ward's own residents, who had read them meanwhile. They went back to the ward by a channel at 1% duty, and their age put them before all newer texts.

**Fix.** A copy of a text that had reached its home yields for a quarter of its lifetime while it is bound for that same node. It is of use only if the home has lost its disk. Once the home has no route, it goes to an heir in its old place. The first two trials then settled in 15 and 19 hours.

**Test.** `no_text_expires_behind_a_mirrors_copies_of_what_has_been_delivered`, which failed without the fix.

**Cost.** If the home has lost both its disk and its link to the mirror, its texts come back behind other texts.

**What is left.** The mirror forgets which copies those are if it restarts again. A link served all texts before any receipt, so in the other two trials a receipt waited behind the copies for 12 minutes. Now every ninth bundle may be a receipt. `no_mail_waits_beside_its_links_among_full_stores_and_large_files` plays those.
