# An evacuee's mail lay at his home for hours, one link from his open app

**Found by** a tester, which is a model, on real processes.

**How it showed.** Mail had waited five hours at a shelter, which then lost power with its mirror. The reader moved. The mirror came back and sent the mail to his home, where it lay for three hours. No node listed the emergency.

**Cause.** A node that finds no way to a shelter turns the mail back to the keeper, and leaves its stage `Forwarded`. The keeper took that for a disagreement between nodes, and waited a term about as long as the mail's age. Only news of a move ended a term early, and that news had come before the mail.

**Fix.** `apps/mailbox.rs` now asks where the recipient is whenever mail comes or routes change, and no longer only when news comes.

- A keeper forwards such mail again at once if IP reaches the recipient, as no node on that path will turn it back.
- Any other node sends one spare to a recipient whom IP reaches, and keeps the first copy for its term.
- A term counts from the recipient's last move, so mail for one who has moved behind a radio also goes on soon.
- An emergency that waits for someone who is cut off is listed as stuck at whichever node holds it.

**Tests.** `astray.rs` in `harbor-node`, and the script.

**What failed.** We ruled two simpler designs out by reading, and built neither. Resetting the stage where mail is turned back lets two nodes that disagree about a radio route pass it to and fro at the speed of their link. Letting every node forward the first copy does the same where two nodes hold different notes. A spare is never forwarded, so it can't circle.

**Cost.** One more copy by IP of mail that comes to a shelter after its reader has left. While two nodes disagree about a radio route, mail passes between them a few more times after each note.

**What is left.** A node that knows nothing of the recipient, as when gossip no longer covers them, still waits out its term.
