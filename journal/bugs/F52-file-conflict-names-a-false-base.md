# F52. A conflict that an import makes gives the other side as its base

**Found by** a tester.

**How it showed.** An export showed `old`, the office saved `office`, and the clerk's `clerk` was imported. The sides are right, but the base is `office`. So it
looks as if the office had changed nothing. Nothing is lost.

**Cause.** The row joins the conflict, and a depot takes the value that a join found for its base.

**Open.** `checks/open_bugs/file-conflict-names-a-false-base.sh` is expected to fail.

**Why it is not fixed.** The base is part of mainline, so another one is a new rule of merging. Older depots would hold back every commit with such a
conflict until they are upgraded. That was not tried.
