# Refused photos waited on an idle link

**Found by** a tester, which is a model.

**How it showed.** Photos that had been refused once waited out their turns, although their readers were attached and there was room.

**Cause.** The first fix of [refused texts](refused_texts_starve_link.md) charged every try to the tries' share, also one that was taken.

**Fix.** Such a try gives its share back, and the next two go at once.

**Tests.** `refused_mail_has_the_whole_link_once_there_is_room` in `lab/faults/tests/system/slow_links.rs`, and the script of this name.

**Cost, and what is left.** The first try after room has come back still waits for its turn.
