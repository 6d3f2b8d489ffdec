# A call waited for photos to go up to a gateway that was cut off

**Found by** the tester `apps`, a model.

**How it showed.** A gateway was cut off, and another with a staffed desk was in reach. With three photos going up at 50 KB/s, a call reached the desk after 162 s.

**Cause.** The app changed gateway only while its link had nothing to send, which counted every queued file.

**Fix.** It gives an upload up to leave a gateway that is cut off or failing, and still not merely to go home. While it uploads, it tries a gateway that was no better after 30 minutes, and not 10, so that a slow photo can finish.

**Test.** `an_upload_is_given_up_to_leave_a_gateway_that_is_cut_off_but_not_to_go_home`, in `crates/resident/engine/src/link/dialler/tests.rs`, and the script of this name.

**Cost.** Such an upload starts again.
