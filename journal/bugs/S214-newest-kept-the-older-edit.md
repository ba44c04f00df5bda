# S214. `--newest` kept the older edit

**Found by** following the manual.

**How it showed.** A crew edited a key first, and saved another key last. Its side was taken for the newest.

**Cause.** Sides were compared by the ends of their commits.

**Fix.** A side is the newest only if its commit began after the others had ended. So conflicts between overlapping commits stay open.

**Test.** `crates/larchdb/tests/merging/resolve_drops_only_what_was_chosen.rs`.
