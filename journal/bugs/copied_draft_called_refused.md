# A file that an earlier life had sent is called refused

**Open.** Found by fault seed 1025 with `--with restores`.

**How it shows.** A photo waits when the folder is copied, and then goes. The copy is put back unnoticed and asks for admission again, and this time the radios are too busy. Its sender reads "refused", and its recipient has it.
If she sends it again, he has it twice.

**Why it has no fix.** The second life has the very records of an app that was only closed with a draft waiting, and the node has no name for a draft that it could know again. So whatever that life says, it says at every plain restart too.
To let such a draft wait, or to say that it may have gone, would take the prompt and true refusal from every phone that was closed with a photo waiting.

**Test.** `known_issue_a_file_that_an_earlier_life_sent_is_not_called_refused`, in the client's `untold.rs`.

**What is left has a cure, which was not built.** A second reader, which is a model, saw that the network's records differ where the app's don't. The app could ask the reader whether he has the draft, and leave each refusal in its roster. The doubt would last only while those are cut off.
