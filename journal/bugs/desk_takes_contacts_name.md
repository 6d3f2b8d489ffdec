# A new desk took a contact's name

**Found by** the testers `reports` and `clients`, both models.

**How it showed.** Ana had a contact named Maria. A new plan listed a dispatcher of that name, and `send --to Maria` then went to the dispatcher.

**Cause.** A name was looked up among the desks first, so that a card could not pose as one. But a plan reaches an app by itself, and can name a desk after the contact was added.

**Fix.** The lookup gathers every contact and desk of that name, and fails if they have more than one key. The message gives the keys. Letting the contact win would only turn the mistake round, for whoever means the desk.

**Test.** `a_name_that_a_new_desk_shares_with_a_contact_means_neither`, in `crates/resident/desktop/tests/app/identity.rs`.

**Cost.** A script that uses such a name exits with 1 until the contact is renamed. The page uses keys, and is not affected.
