# During an upgrade, an emergency was shown as other words and marked Delivered

Found by the tester `steward`, a model.

**How it showed.** A new app sent an emergency to a stranger whose app and radio node were still 0.3.0. For "Trapped on the roof at 12 Quay Street" he read two sentences of nonsense, and she saw Delivered. The true words never came. No release had it.

**Cause.** Envelope 4 puts a flag in a bit that 0.3.0 ignores, so that takes the salt for the start of the packed text. IP links, sticks and the app's link had new versions, and so kept such an envelope from old apps. The radio had not.

**Fix.** Radio frames are version 5, so mail waits until both nodes are upgraded. The upgraded node has missed its old neighbour's hello, so it also names one whose news bears the tag of version 4.
A `foreign` link was shut already, as each payload has its version under the seal. It now names the other version too, once that end sends anything. 0.3.0 refuses this release's sticks, and what it writes holds only envelopes that still open.

**Tests.** `a_neighbour_of_release_0_3_exchanges_nothing_and_is_named_until_it_is_upgraded` in `carriers/radio/tests/radio/contacts.rs`, and its like in `carriers/stream/tests/link/foreign.rs`. Both hold bytes of version 4.
The tester's script needs the old program, so it is not kept. With 0.3.0 on the island it passes, both by radio and over a `foreign` link.

**Cost.** A radio node carries nothing between its neighbours' upgrade and its own. No file on its disk depends on the radio's version.
