# A stick passed over damage in silence

Found by the models `review`, `leads` and `operator`. `damaged_header` is the same kind of bug.

**How it showed.** With a card that failed some reads, `export` left saved texts out and exited with 0. With one bit flipped in a file's header, `import` took it for another node's, and exited with 0.

**Cause.** A failed read looked like a bundle that had left. And only the node that a file is for can check its tag, so nothing vouched for the number of that node.

**Fix.** A failed read is tried once more, then counted, and the command names the node and exits with 1. The header has a check of its own that any node can make. For an older file, the importer tries the tag with its own number in the header. The same mistake was in three more places: a file that could not be looked at, a file of bulletins with a damaged count, and a bulletin that no trusted key vouches for. Each is now named.

**Test.** `sticks::an_export_counts_what_it_cannot_read` in `harbor-node`, `no_damage_to_the_header_passes_for_another_nodes_file` in `harbor-file`, `sticks::a_file_of_bulletins_whose_count_is_damaged_is_refused` in `harbor-stack`, and both scripts.

**Cost.** `.bundles` files are of version 3, which earlier releases refuse. An old stick with an alert whose key has since been revoked now gives exit code 1.
