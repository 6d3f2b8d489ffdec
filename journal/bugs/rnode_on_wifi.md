# An RNode on Wi-Fi kept hanging up

**Found by** the tester `carriers`, a model.

**How it showed.** An idle RNode on TCP hung up every few seconds, and the hellos that followed used up a 1% allowance.

**Cause.** Its firmware hangs up after 6.5 s without a word from the host, and the node asked for its settings only every 10 s.

**Fix.** It asks every 4 s.

**Tests.** `an_idle_modem_is_asked_before_an_rnode_on_wifi_would_hang_up` in `modems/kiss/src/pulse.rs`, and the script of this name.

**Cost.** A few more bytes on the modem's port, and none on the air.
