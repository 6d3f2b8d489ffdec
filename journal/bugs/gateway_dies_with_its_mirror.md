# The texts of a gateway that died with its mirror waited behind all later ones

**Found by** the simulated storm `nights`, where [two gateways died 28 s apart](../storm-bounds.md).

**How it showed.** Senders moved to another gateway and handed their texts in again. Those went as repairs, which yield to every first copy, and took about three hours.

**Cause.** A text that an app brings became a shadow only if its first node had no mirror. For any other node, the mirror was trusted to send it on, even when that had no route either.

**Fix.** Each such text is a shadow. It goes as a first copy once its first node, and every neighbour of that by a link in its island, has had no route for 60 s.

**Not chosen.** Sending it when only the first node has died, which [once raised](../mirror.md#choices) the texts over an hour in `nights` from 7,150 to 12,058.

**Test.** `the_texts_of_a_gateway_that_dies_with_its_mirror_keep_their_place`. Before the fix, 65 later texts passed her 24.

**Cost.** Shadows take more of their 4 MiB. A text that had left before both died, and has no receipt yet, takes the air twice at full priority. `nights` was not run again.

**What is left.** A second neighbour that lives, and was not the mirror, holds the shadow back. The text then goes as a repair, as before.
