# A photo from a covered log stopped everybody's texts

**Found by** the tester `restore`, a model. It is another trigger of [unsaved_photo_stops_texts](unsaved_photo_stops_texts.md).

**How it showed.** A small disk was mounted over a node that held a photo. The photo fitted once, under `orphans`, and not again in the store, which then saved no text.

**Cause.** A file from an orphaned log can't be given up, and was taken without asking the disk.

**Fix.** It is taken only if the disk has room. Meanwhile it stays in its folder, and each try shows it to a recipient who is attached.

**Test.** The script of this name.

**Cost.** Tries are up to 10 minutes apart, and the photo goes to no other node until it fits.
