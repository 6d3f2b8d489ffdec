# A receipt with no room kept a full device off its gateway

**Found** by the tester `readers`, a model. No release had it.

**How it showed.** On a full device another program took some of each loan from the reserve, until three eighths were left. An emergency then went and was shown, but each attachment ended on its receipt.
The app said that no gateway was in reach.

**Cause.** An emergency's receipt counted as upkeep, which must leave three eighths. A write that fails ends the link, and unlike a text or a file, the receipt was let in again on the next.

**Fix.** An emergency's receipt, and a call's progress, may borrow down to an eighth, which stays for the next call. A kind of receipt that has found no room is left with the node until there is some,
or until a waiting emergency lends it the room.

**Not chosen.** Letting every write borrow while an emergency is unconfirmed. That can last three days, and others' mail would spend the room for the next call.

**Cost.** Once a receipt has found no room, texts stay at "Saved" until the reserve is back at half.

**Test.** `a_receipt_with_no_room_keeps_no_emergency_from_being_confirmed`, in the desktop's `full_device.rs`.
