# N15: one legal value held up every van

Found by an earlier review.

**How it showed.** Forty series of 8,000 floats held another van's sync for 34 s, and 64 MiB of hexadecimal text for 384 s. With merging
by field, two editions of an object with a million members had not merged after a minute.

**Causes and fixes.**

- Until its cursor landed on the old path, each vertex tried every old vertex, and against a neighbour it never lands. Now only the
  first 64 vertices, and those at powers of two, search the whole path.
- zstd's level 19 ran up to five times over a value of any size. Now a block that is mostly values over 1 MiB gets level 3, unless
  its streams are short, as those of a small patch are.
- `Fields::around` scanned all earlier fields for each field. The fix for N3 gave each field its parent. The million members now take
  8.8 s in a development build on a busy machine.

Only the writer changed, so every stored block decodes as before.

**Cost.** Long text that compresses well takes more bytes. A path that meets its old self only after 64 new vertices may find it later.
Depots of this release and the one before can encode such a step to different bytes, and their vans then do not share its pieces.

**What remains.** The time for a step still follows its bytes: 8 MiB of values that are each under 1 MiB get level 19, as before.

**Tests.** `crates/delta/src/tests.rs` counts the vertices tried, and the bytes given to level 19, at two sizes.
