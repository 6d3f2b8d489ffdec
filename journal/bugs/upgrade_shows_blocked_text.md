# An upgrade let a blocked text through

**Found** by the tester `readers`, a model. No release had it.

**How it showed.** A text that 0.3.0 had discarded in a block was shown after the upgrade, once a restore on either side had it sealed anew.

**Cause.** The upgrade began the utmost time as if the gateway had last been heard when the clock's record was last written. The next attachment added the gateway's whole advance since it really was,
so the last attachment counted twice, and every old block seemed to have ended that much earlier.

**Fix.** The upgrade takes the steady time of the stored witness.

**Test.** `a_block_that_version_3_recorded_still_holds`, in the client's `blocks.rs`. It had only a record that was written at the moment of attaching.
