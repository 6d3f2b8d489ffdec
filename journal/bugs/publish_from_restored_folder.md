# A revocation from a restored folder was ignored, and every command said that all was well

Found by the tester `operator`, a model.

**How it showed.** From a folder that was older than `spare-key`, a revocation was signed and published. Its serial was below the network's, so the stolen node kept its link. `publish` and `watch --once` exited with 0.

**Cause.** Nothing compared the folder with the network. `publish` named whichever plan its app held, and the app takes the gateway's as soon as it attaches. `watch` took the newer plan from the gateway in silence.

**Fix.** `publish` judges by the file that it was given, and fails if the gateway has a later plan or declines this one. `watch` says when the operator's folder is behind, and `--once` then exits with 1. Both name the remedy.
`sign` works offline, so it fails only for what its folder shows. Having it dial gateways was rejected: it must work with the network down.

**Tests.** `crates/harbor/tests/restored.rs`, and the script.
