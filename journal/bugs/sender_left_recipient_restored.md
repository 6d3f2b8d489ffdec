# A restored recipient can't open a saved text whose sender has left

**Open. No fix has been tried yet.**

**Found** earlier, by the models that wrote the product, and listed as a limit.

**How it shows.** Ana's text is saved, and she closes her app. Ben is restored from a backup of before they met. No node has failed, but he is not shown the text, and is not told of it. If her app is running, he gets it.

**Cause,** as read. The text is sealed under a ratchet that his backup lacks, and only her app can seal it anew.

**What a fix must keep.** Forward secrecy. If the backup's keys could open the text, so could a thief of that backup. So the script may ask for more than is safe: what is owed is that the text opens once she returns, or is reported expired.

**To try.** Tell Ben that a message waits which he can't open yet.

**Test.** The script of this name.
