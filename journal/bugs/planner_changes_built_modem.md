# The planner changed a built site's modem, and said that it kept everything

Found by the tester `steward`, a model.

**How it showed.** The planner gave a site with a Waveshare HAT a second modem, and `--write` turned the first into a RAK6421. Installed before the board was changed, that file would drive a working radio on another board's pins. It also dropped each desk's and alerter's `card`, and with that the check that `sign` makes. 85cb530 changes the modem too.

**Cause.** `next_hat` moved any first HAT to the board that holds two, which is right only for one that it has just made up. A region that is written anew was made from what is signed, and cards are not.

**Fix.** No port that the region has is changed. Where its board has no second place, the new modem gets no port, the plan names the site, and `validate` asks for it. The survey keeps the cards, so `validate --print` does too.

**Tests.** `crates/operator/setup/tests/built.rs`, and the script.

**Rejected.** Giving such a site no second modem, which may be the only way to connect another. Replacing the board and saying so leaves a file that silences a radio if it is signed too early.
