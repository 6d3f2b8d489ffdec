# A full phone can't call on its first visit

Found by the tester `second`, a model.

**How it showed.** With 100 kB free, Chromium's page says "The app has stopped" and "UnknownError: Internal error", also after a reload. With 2 MB free the call goes. 85cb530 has it too.

**Likely cause.** `openIndexed` falls back to [an identity in memory](walk_up_on_full_storage.md) only for an error that names the quota or a full disk, and this one names neither.

**Fix.** Chromium's `UnknownError` at the opening counts too, and the page says that a full disk is only the likeliest cause.

**Test.** The script of this name.
