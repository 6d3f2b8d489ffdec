# `follow` printed a stranger's emergency twice

**Found by** the tester `apps`, a model.

**How it showed.** An emergency came by radio under a stand-in. When its sender's identity followed, `follow` printed it again, so a script paged twice.

**Cause.** Moving a conversation to its true key gave each line a new revision, for the sake of an open page.

**Fix.** Only the store's own revision rises. A page then opens its conversation again, and finds the new key. A script can still use the stand-in's.

**Test.** The one in `crates/resident/engine/src/store/stand_ins.rs`, and the script of this name.
