# A file that an earlier life had sent was called refused

**Found by** fault seed 1025 with `--with restores`.

**How it showed.** A photo waited when the folder was copied, and then went. The copy was put back unnoticed and asked for admission again, and this time the radios were too busy. Its sender read "refused", and its recipient had it.
Likewise, such a copy sent a file that had been refused.

**Cause.** The second life has the very records of an app that was only closed with a draft waiting.

**Fix.** [The roster](../traces.md) says what became of the latest 64 drafts that had to wait. A node hands it back before it answers any request. A draft that was admitted before is sealed whatever the node now says, and is shown once. One that was refused is refused again.

**Tests.** `a_file_that_an_earlier_life_sent_is_not_called_refused` and `a_file_that_an_earlier_life_was_refused_is_not_sent`, in the client's `untold.rs`.

**Left.** At a gateway that lacks the roster, the app has the same inputs as one that was only closed. Its refusal then says that the file may have gone. To ask the reader first would take the prompt and true refusal from every phone that was closed with a photo waiting, for as long as that reader's app is off.
