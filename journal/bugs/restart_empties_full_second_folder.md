# A restart emptied a full second folder, or a full mirror, for a minute

**Found by** a tester, which is a model, on real processes, in code that had not been released.

**How it showed.** A lone gateway that was full of short texts was restarted, and lost its data folder 20 s later. None of 2,325 saved texts came back. With no restart, 6% never had a copy.

**Cause.** A new run gives its holder everything again. At the first refusal the ward took back all that was not yet acknowledged, though the holder had nearly all of it, and offered it again only after 60 s.
The folder refused at all as it had only the node's quota, and a short text's copy is larger than its record by over a third.

**Fix.** What is owed at a holder's first refusal is still offered, one by one. A text that a full holder hands back, and that the ward has too, keeps its copy there. The folder may take half as much again as the store.

**Tests.** The script, `a_full_mirror_keeps_its_copies_through_its_wards_restart` and `a_second_folder_holds_a_whole_store_of_the_shortest_texts` in `harbor-node`.

**Cost.** A full holder is sent, once after each start or absence, texts that it must refuse: at most its quota's worth. The second folder can take one and a half times `storage_mib`, and still leaves its disk 32 MiB.
