# Alerts and plans didn't cross a foreign link

Found by the tester `carriers`, a model.

**How it showed.** Texts crossed a link in which another make of node stood, but neither an alert nor a plan did.

**Cause.** The spread took such a link for down, as its rule that a link loses nothing doesn't hold there.

**Fix.** It uses the link, and both ends repeat their summaries each minute, so whatever was lost is sent again.

**Test.** The script.

**Cost.** One small bundle a minute each way on such a link.
