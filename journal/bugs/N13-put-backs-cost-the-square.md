# N13: put-backs on one key cost the square of its history

Found by an earlier review.

**How it showed.** A flag went `idle`, `busy`, `idle`, with a commit each time. One more round cost a depot 0.14 s after 500 rounds, and
3.4 s after 2,500. On a van with no link, a commit to a flag of three values took 5 ms with 180 pending, and 136 ms with 675.

**Causes and fixes.**

- For each put-back, the depot ran through all of the key's writes to see whether anybody had built on it. Since the fix for N3 it looks
  only at standing writes, of which such a flag has none: 0.04 s and 0.16 s. By field that was still a square if another field of the
  record kept changing, so it now looks only at the standing writes to the field in question. No result changes.
- A van tried every earlier write of the saved value as the start of a put-back, and settled all pending writes for each. It now tries
  the newest four. An older one can work only if the value came back since by some write that was no put-back.

**What was not done.** A withdrawn write buries nothing, so a key that only ever has put-backs is still replayed from its start, at a cost
that follows its history. Stopping sooner would trust a commit's old state where today's rules do not, so it would be a new rule of merging.
A square remained by field, for a record that was created and put back thousands of times: see [S45](S45-remade-records-cost-a-square.md).

**Cost.** In that rare history, a save that was a put-back is an ordinary write. It may conflict, and loses nothing.

**Tests.** `crates/larchdb/src/tests/put_backs_cost_no_square.rs` counts the steps of sealing and of merging, at 100 and 1,000 commits.
