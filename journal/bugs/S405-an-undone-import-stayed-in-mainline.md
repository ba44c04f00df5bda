# S405. An undone import stayed in mainline

**Found by** a test of undo after a depot's refusal.

**How it showed.** A depot refused an import, and later took it over a link that was then cut. `undo` left it in mainline.

**Cause.** The van still went by the refusal.

**Fix.** Each sending sets the refusal aside until a depot repeats it. On a served van, `undo` waits up to half a minute for that. If the cut link came first and another depot then refuses, both the commit and its replacement reach mainline. A depot that has merged both withdraws the first, so mainline has the import only until then.

**Test.** Those in `crates/larchdb/src/replica/undo/refused.rs`, and `a_commit_that_was_left_out_is_withdrawn.rs`.
