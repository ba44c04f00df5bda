# T47. A second restore in one directory is held for its own original's ruling

**Fixed.** It cost a `members --confirm`, and let nobody in.

**Found by** an audit of the fix for [T43](T43-a-trials-ruling-counts-at-the-real-depot.md), which caused it. That bug could let a thief in, so its fix stays.

**How it shows.** A depot rules after its backup. The backup is served as a trial in another directory, and later restored there in earnest. It then serves nobody, although the original's record is whole.

**Cause.** The trial copies the original's ruling into its own record, under its own writer. `Recalled::sort` takes the ruling from one file and doubts it from the other.

**Fix.** No ruling is doubted that is also among the facts which are taken back.

**Test.** `it_is_not_doubted_for_having_been_copied_by_a_trial`.
