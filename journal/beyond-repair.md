# Limits that no change can remove

A model that listed the promises of 0.3.0 found these admitted in the manual. Each was looked at for a fix. This is why none has one, and what already narrows it.

## Lost mail

**Every copy's disk is lost, and the sender never returns.** Then the message exists nowhere, and the one person who could be told is gone. More copies make it rarer, and any number can be lost. If the sender wrote again before leaving, the recipient sees the gap.

**A device is lost with what came after its backup.** Its senders still have those texts, and could send them again when they hear of the restore. But they can't tell the owner from a thief with the backup, who would then be handed the mail that came after the theft. That trades a loss for secrecy, so both residents are told of the restore instead. A browser that erases a site's storage is the same case.

**A card destroys bytes that it had synced.** A node can't keep what its disk gives back wrong. It finds the damage by checksum, and makes senders submit again. So this needs the first case too before it loses anything.

## Trust

**A walk-up page trusts its gateway, and a prepared app its site.** Any check of the code would be part of the code that they serve. Only something that the phone had beforehand can check it, and a walk-up phone by definition has nothing. A browser updates a prepared app's service worker without asking the old one.

**A captured node drops or withholds.** A node that says nothing looks the same as a cut link. The sender is told "expired", and never "delivered", which only the recipient can seal.

**Dispatchers and the operator's key open recorded calls.** A call is one message, sent with no handshake, that any desk must be able to open days later, including one that joined meanwhile. Deleting the key that opens it would lose such calls. The operator could always list a desk of their own.

**With no spare key, a thief can hand the region over.** Thief and operator then hold the same secret and nothing else, so no node can tell them apart. A spare key is that something else.

**Deleted keys linger in a disk's free blocks.** The app overwrites them in its database. Flash and copy-on-write file systems keep the old block all the same, and give a program no way to reach it. A key that enciphered them would have to be stored, and deleted, on the same disk.

## The law on air time

**A card's image is put back, or a node is rebuilt from its kit, within the duty's window.** The modem keeps no count, so the node then has exactly the state of one that sent nothing. Only an hour's silence at every start would cover it, and that would hold back emergencies after every power cut.
