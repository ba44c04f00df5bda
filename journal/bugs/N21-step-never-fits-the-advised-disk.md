# N21: a van with the advised disk stayed behind for good

**Found by** an earlier review.

**How it showed.** After 60 nights away, or a new edition of most records, every `sync` filled the disk and exited with 9. `serve` rewrote the store over and over.

**Cause.** Routes were chosen by bytes alone, so a van that was away got one step that rewrote every leaf. An edition needs the old data, the new data and the delta
at once, which is more than the manual advised. After each failure the same step was asked for again.

**Fix.** A van says how much room it has, and gets the route whose largest step lacks the least of it. A step that does not fit is remembered, and
none as large is tried until there is more room. If the delta itself is what does not fit, the van compares trees, which needs no room for one. If
that fails too, it says once how much it needs. The manual now advises 2.5 times a clone.

A one-off sync also moves the crew's branch along when room is short. The branch kept the version that it rested on, so 60 nights' steps filled the disk as one step had.

**Tests.** The last three in `tests/transfers_fit_the_disk.rs`.

**Cost.** A van with little room downloads each night's step, and not the smaller direct one. An edition may be downloaded twice, as a delta and then as trees.

**Why it tries first.** The only cheap estimate, 6,000 bytes for each edit, is thirty times too high for edits that lie together. So it orders routes, and never
refuses one. Only the delta's own size and a real failure do that.
