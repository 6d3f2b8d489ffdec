# A desk's answer to a temporary identity made no sound

Found by the tester `handset`, a model.

**How it showed.** The answer was shown, with no tone or notification. 85cb530 has no temporary identity.

**Cause.** The page went on counting from the real identity's revision.

**Fix.** It counts anew for each identity.

**Test.** The script of this name.
