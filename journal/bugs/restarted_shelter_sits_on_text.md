# A restarted shelter sat on a text for one who had gone home across the border

**Found by** a tester, which is a model, on real processes.

**How it showed.** An evacuee went home during a cut of the border. The refuge forwarded her mail to the shelter that she had left, which restarted. Once the border was back, the text took about two minutes, where one is promised.

**Cause.** A shelter learns that a visitor from abroad has gone by the reply to its roll. It kept the list of homes that are owed rolls only in memory, and began it again only when a visitor attached.

**Fix.** At its start it takes that list from the visitors on its disk (`Refreshes::resume`).

**What failed.** Asking her keeper whenever routes change and links lead to her home. The script still failed.

**Test.** The script.

**Cost.** A restarted shelter goes on sending the rolls that it would have sent. It speaks for a day from its start for each absent visitor from abroad whom no keeper says to have gone.
