# F248: A rounded export moved every boundary

**Found by.** The review of the manual's recipes.

**How it showed.** A program wrote five decimals, and all 40 outlines were saved as edits.

**Cause.** Each number was judged alone.

**Fix.** An exported geometry that comes back as its own rounding is refused.

**Test.** `a_rounded_export_moves_no_boundary`, in `larchdb/tests/cli/files_keep_their_meaning.rs`.

**Cost.** Rounding on purpose needs `--exact`.
