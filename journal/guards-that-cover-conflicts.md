# Guards that cover conflicts

**The problem.** A root is a hash of the contents, and a key in conflict holds its greatest side there. So a side can arrive,
or a conflict close, under one root. In 0.1 that let `resolve --expect ROOT` keep a value that its caller never saw, a resumed
watch miss a conflict, and a proof pass a provisional value as settled. And any plain write dropped all sides.

## The token

| Option | Why not, or why |
|---|---|
| Put conflicts under the root | Equal contents would no longer have equal roots. |
| A token that is the root while there are no conflicts, as 0.1's ETag is | The first plan. A guard cannot then tell "I saw no conflicts" from "I gave only a root". It must either refuse every root once any key is in conflict, which breaks scripts that touch other keys, or let a transaction act on a key whose conflict opened after it was read. |
| **A stamp that is never a root** | A stale stamp means "read again". A root on a key in conflict means "give the stamp", and has another exit code, since retrying cannot help. |

ETags stay as they were. `If-Match` never took a root for a version with conflicts, so it was sound.

The refusal compares the conflicts tree before and after each save. That costs nothing where there are no conflicts, and covers every
kind of write in one place. Its price is that a large `save` learns of the refusal only at its end.

## Cursors

| Option | Why not, or why |
|---|---|
| Store each watch's position | A reader would write, once for each move, and a forgotten cursor would pin a version. |
| The origin | `+saves` names many versions. |
| The stamp alone | A van's branch after a step is stored nowhere once the next step comes. |
| Send every key that may have changed | A save that was taken back before its commit leaves no trace to send. |
| **The stamp, with the mainline and commits as hints** | The version is found among heads, retained mainlines and the undo log, or rebuilt. It must have the stamp, so a wrong guess can only expire. |

The commit that later sealed a cursor's saves is tried too. Without that, the commonest cursor on a van, the day's last save, would expire
at the first collection. A root as `since` is refused: no rule for choosing among the versions that share it was right once one had been collected.

The command prints a cursor in every JSON line, and the new one only in a move's last line. A line of another shape would have broken
programs that expect a `key` in each, and standard error has no order against standard output.

## Proofs

A proof now holds the three roots under the stamp, and a lookup in the conflicts tree. It does not prove the sides, which can be
hundreds of values of 64 MiB. Under a bare root a prover can leave a conflict out, and the verdict says that it rules none out.
