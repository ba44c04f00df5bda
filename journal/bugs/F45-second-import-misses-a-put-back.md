# F45. A van that has not heard of an import saves its edit again, after it was put back

**Open.** Found by the author of F44's fix.

**How it shows.** One van imports an edit and puts the old value back. A second van imports the same file before word of that reaches it.
Mainline ends with the edit, and no conflict.

**Cause.** To the second van this is the file's first import. A put-back withdraws only its own crew's write, so that it conflicts with nobody. And an import
and its correction between two commits leave no write at all. A correction by any other replica is an ordinary write, and does make a conflict.

**Test.** `checks/open_bugs/second-import-misses-a-put-back.sh` is expected to fail.

**What failed.** Only a depot sees both imports, so 338595e6 added a rule of merging: a put-back of an imported edit was a side against a write from the same export. It told which
writes were imported by their commits' notices, and a save that cancelled an unsealed import sealed that first. The script passed, and so did 2,500 histories of the crew model
that were full of imports. But notices are not exact, as a tester showed:

- One of over 64 keys covers every key. A typed mistake that was put back after a large import then conflicted with another crew.
- A cherry-pick carries no notice, and a long message pushes it into the next commit. The bug remained there.

A rule cannot be changed once it is released, and this one also made older depots hold commits back. So it was undone, and its number was never released.

**What is left to try.** The first van knows from its receipts exactly which keys it imported. It could give their put-backs a mark of their own, which counts against any unaware write
of the same value. That needs no notices, but conflicts with a crew that typed that very value.

**What was weighed.** Making such a correction an ordinary write needs no rule, but it would conflict with every other crew's write to the key. Sealing each import at once
would take the message from the `commit` that follows it.
