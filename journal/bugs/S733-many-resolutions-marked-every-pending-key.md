# S733. Many resolutions marked every pending key

**Found by** the review of the fix of [T96](T96-pending-work-hides-a-kept-side.md).

**How it showed.** The office resolved 65 conflicts. A van then took all its unmerged keys for guesses, and refused to import its own file again.

**Cause.** A notice of more than 64 keys stood for every key, and saves treated the crew's own value as a guess.

**Fix.** Such a notice has a sketch, of up to about 800 bytes. A value that is just as the crew wrote it is marked only for readers.

**Test.** `many_resolutions_make_no_guess_of_other_keys`.
