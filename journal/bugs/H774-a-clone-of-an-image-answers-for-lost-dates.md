# H774. A clone of a disk image answers for lost dates

**Found by** a review of the fix for [H209](H209-retiring-the-first-depot-ends-reads-of-old-dates.md), which caused it.

**How it shows.** A depot is cloned from an image that has yet to learn of its loss. It gives the old value for a lost date, even once the image refuses that date.

**Cause.** The times that a source has lost are passed on only during the clone.

**Open.** No fix has been tried. The clone could ask its source for them again at each link.

**Test.** `checks/open_bugs/a-clone-of-an-image-answers-for-lost-dates.sh` is expected to fail.
