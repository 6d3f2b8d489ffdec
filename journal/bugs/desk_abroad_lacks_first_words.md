# A dispatcher abroad got a call's later words without its first

**Found by** a tester, which is a model, on real processes. It came with [the fix for a newcomer's take](newcomers_take_comes_as_new_abroad.md).

**How it showed.** Cat, who was newly listed, took a call and shut her laptop. The caller's next words went to Bea, who worked abroad, without the address that the first had given.

**Cause.** Bea's plan lacked Cat, and her app left out each word that only Cat's marks had settled, even if another word of the call needed a person.

**Fix.** It leaves them out only if no word in the letter is new. She also [gets the plan](revocation_deafens_desk_abroad.md) now, which by itself spares her this whenever it comes first.

**Test.** The script of this name, which failed with neither fix. No test shows the first by itself: in an engine test that kept her plan behind, the plan reached her with the later words, and she had both either way.

**Cost.** While her plan is behind, a word that Cat has taken shows as new beside the one that is.
