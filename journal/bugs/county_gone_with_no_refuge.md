# A county that is gone and has no refuge

In fault seed 47,000,080 with `borders`, a message was shown and its sender never had the receipt.

Both were residents of a county whose three nodes were destroyed, and they sheltered in two others. Its one neighbour had no gateway, so it had no refuge, and no node was the keeper of their mail. The message was shown only because its way to the lost county passed its recipient. The receipt and the sender's notes then waited at that same node, which read neither.

A neighbour's nodes at the border are now a home's last heirs, after any refuge. Every plan finds the same ones in that county's sketch, so nothing new is signed. That also serves a county whose refuge has drowned with it.
Having any node read the notes that are stuck there would have passed this seed, but a county with two neighbours has its notes stuck at one and its mail at the other.

In seed 101,100,627 a relay was all that was left of a county. Its neighbour went on handing it that county's mail, and no relay could be a keeper. In a county with treaties, one now is if nothing else stands.
