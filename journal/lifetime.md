# A lifetime that the plan sets

## The problem

Every message lived for 72 hours, and several hurricanes have cut places off for longer. Envelopes could already state up to 48 days, so the guess was that one setting would do.

## What else hung on 72 hours

- **Waits were parts of the lifetime.** A receipt yielded to texts for a twelfth of it, a file for a quarter, and repair waited for up to a sixth. With 14 days those would have grown from 6, 18 and 12 hours to 30, 91 and 61.
  They are now parts of 72 hours at most. A file is admitted by the same measure, so a long life lets nothing larger onto the air.
- **The code for 14 days is 8% over,** where a gap must be called missing within 2%. Each text that followed an unconfirmed one would have spent a byte to say so. Both ends now take that code to mean 14 days exactly. Any other lifetime spends the byte.
- **A radio batch states a lifetime that is not 72 hours.** From its coding, that is about three bytes a batch. Taking the usual value from the plan would save them, but two neighbours on different plans would then read each other's bundles wrongly. It was left as it is.
- **The sender would have heard nothing for two weeks.** A message is now labelled unconfirmed once any clock says that 72 hours have passed, by the rule that makes one overdue.

## Calls keep 72 hours

Gateways forget a closed call after 14 days. A copy that outlived that memory at a dark desk would be shown as a new emergency. A longer life for calls needs a longer memory of who called, and was not built.
