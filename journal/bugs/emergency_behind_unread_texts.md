# A contact's 11th emergency waited for the text model

**Found by** a tester, a model, in reading the code.

**How it showed.** A walk-up phone has yet to fetch the text model, and 64 texts, or 10 KiB of them, wait for it. An emergency past its sender's share travels as a text, and was not handed over until the model had come.

**Cause.** The app left unanswered what it could not read, and a node hands over only so much that is unanswered. Its index doesn't tell such an emergency from a text.

**Fix.** The app leaves only the first 32 texts or 1,536 bytes unanswered. It declines the rest, and keeps them in memory. When the model comes it shows them, and asks the node for them again so that it can let go.

**Cost.** A gateway that is not the phone's home may send a declined text on. If the page is closed before the model comes, that text then takes longer.

**Test.** `texts_that_need_the_model_hold_back_no_emergency_that_travels_behind_them`, in the client's `unread.rs`.
