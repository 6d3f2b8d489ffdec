# A spare key with no list kept a thief's node

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A spare that was made beside only a copied plan listed no keys. A later `replace-key` in a new folder then kept a node that a thief had added since, with no word.

**Cause.** [The first fix](spare_key_vouches_for_copied_plan.md) left the list out, and said nothing.

**Fix.** `spare-key` refuses such a folder until the operator has signed her region file.

**Tests.** The script of this name.

**Cost.** None.
