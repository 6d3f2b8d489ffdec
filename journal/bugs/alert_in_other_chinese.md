# A reader of traditional Chinese was shown simplified

Found by the tester `apps`, a model, from an earlier lead.

**How it showed.** An alert had `zh-CN` and `zh-TW`, and a browser that asked for `zh-TW` got the first.

**Cause.** Only the part of a tag before the hyphen was compared.

**Fix.** The page takes the text that shares most of language, script and region with the reader's tag.

**Test.** The script.
