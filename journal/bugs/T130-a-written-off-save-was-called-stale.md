# T130. The checks called a van stale while its save was written off

**The check was wrong.** In one `turmoil-by-field`, a restored depot wrote off a van's commit. For some seconds that van showed the values that the commit had replaced, and then the commit turned up and merged.

Promises 29, 66 and 67 say just that, so long as the van tags the version that had the values. `own_writes_show` allowed it and found the tag. `no_stale_reads` allowed the older value only as one side of a conflict.

**Fix.** `no_stale_reads` and `guards_hold` now make the same exception as `own_writes_show`: a depot's restore and a write-off followed the save, and a tag has it. The next checkpoint must still show the save.
