# A walk-up page that lacks the text model shows no texts at another gateway

**Open. No fix has been tried yet.**

**Found by** the tester `phones`, a model.

**How it shows.** A walk-up phone's gateway dies before the text model has come. The page moves to a gateway with another address, and says that it is there. A text for it stays "Saved", and nothing on the page says that one is waiting.

**Cause,** as read. The worker asks for `text-v1.bin` only where the page came from (`web/phone/worker/main.js`), and a text that needs the model waits at the gateway. Emergencies and alerts need none.

**To try.** Fetch the model from the gateway that the page is attached to, and say that texts are waiting until it has come.

**Test.** The script of this name.
