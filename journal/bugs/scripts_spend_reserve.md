# Anything could spend the reserve that is for emergencies

**Found by** the tester `clients`, a model. It is also `full_device_erase`.

**How it showed.** On a full device, 50 runs of `list` took in waiting photos until the reserve was gone. Erasing one large photo spent it at once.

**Cause.** The engine spent the reserve on any write that failed, and only refused new sends once half had gone. Each start took the device for ample. And what a journal had needed for a moment stayed spent, for another program to take.

**Fix.** The store tries a transaction again itself, and knows what each is for. A file gets none of the reserve. Texts and drafts stop at a half. Receipts and marks, which keep next to nothing, may borrow down to three eighths, and others' emergencies and alerts to a quarter. The rest is for the resident's own emergencies, and for a dispatcher's or alerter's work.
After each write a laptop takes back what is free. A start looks at the device and the reserve. Texts that can't be stored stay with the node. A walk-up phone remembers through a reload how much its texts have taken. Erasing is in [full_device_photo_receipt](full_device_photo_receipt.md).

**Tests.** `files_texts_drafts_and_restarts_leave_the_room_for_emergencies` and `a_photo_is_erased_and_overwritten_on_a_full_device`, in `crates/resident/desktop/tests/app/full_device.rs`.
The older test there counted unconfirmed messages in the last page of a conversation. Far more texts now fit, which pushed one out of that page, so it asks for both by id.

**Cost.** An app that starts with under 12 MiB free neither sends nor takes files. Once only emergencies can be sent, ordinary texts don't come in either.
