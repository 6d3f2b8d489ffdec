# A former dispatcher's reply reaches the caller, and no desk

**Found by** the model that mended calls in the app. It is open.

**How it shows.** A dispatcher has no gateway while a plan leaves her out, and replies to a call. When she attaches, the caller gets the reply, and no desk has a line for it.

**Cause.** It is not traced, but this is likely. A reply is sealed under the call's key, which her app still has, while the copy for her colleagues needs a listed dispatcher.

**What is left to try.** Have her app take the newer plan before it sends replies that have waited. No fix has been tried.

**Test.** The script of this name, which is expected to fail.
