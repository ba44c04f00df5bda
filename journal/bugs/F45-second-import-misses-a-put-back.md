# F45. A van that has not heard of an import saves its edit again, after it was put back

**Found by** the author of F44's fix.

**How it showed.** One van imports an edit and puts the old value back. A second van imports the same file before word of that reaches it.
Mainline ends with the edit, and no conflict.

**Cause.** To the second van this is the file's first import. A put-back withdraws only its own crew's write, so that it conflicts with nobody.
A correction by any other replica is an ordinary write, and does make a conflict.

**Open.** `checks/open_bugs/second-import-misses-a-put-back.sh` is expected to fail.

**Why it is not fixed.** The importer cannot know: it is in the same state whether or not the first import was made. Only a depot could, by a new rule
of merging that ties the two writes together, and saves that cancel out leave it no write to tie.
