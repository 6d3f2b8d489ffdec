# A walk-up page that lacked the text model showed no texts at another gateway

**Found by** the tester `phones`, a model.

**How it showed.** A walk-up phone's gateway died before the text model had come. The page moved to a gateway with another address. A text for it stayed "Saved" for ever.

**Cause.** The worker asked for `text-v1.bin` only where the page came from, and a text that needs the model waits at the gateway.

**Fix.** The worker also asks the gateway that it is attached to, and gives up a download from one that it has left (`web/phone/worker/model.js`). Gateways let any origin read that one file. The engine checks its hash, so a false gateway can't change what texts mean.

**Test.** The script of this name.

**Cost.** A move starts the download of 4.2 MB again.
