# N2: one open transaction on a depot hung every sync, and then froze the depot

**Found by** an earlier review.

**How it showed.** A program kept a transaction open on a serving depot's `main`. Every `sync` and `wait --current` hung. After about
512 calls the depot took no commit at all, and `/health` still said that it was healthy.

**Cause.** The answer to `Settle` updated the depot's own branch, and so waited for that branch's lock on a thread of Tokio's blocking
pool. The thread stayed when its caller hung up, and all of a node's disk work shares that pool. Collection also took each branch's lock to
trim its undo log, so a depot that had to make room for a step stopped merging too.

**Fix.** Every edit of the default branch by a node goes through `sync/branch_turn.rs`. Callers queue without a thread, and at most
one thread, outside the pool, waits for the lock. An answer to a peer goes ahead without the branch once it has been out of reach for
3 seconds. After 30 seconds `/health` reports `blocked`. Collection trims the undo log by compare-and-swap, with no branch's lock.

**Test.** `an_open_transaction_on_a_depot_holds_up_no_sync_wait_or_collection` in `tests/every_night_ends.rs`.

**Cost.** The first peers after a transaction opens wait up to 3 seconds. Saves that the depot made just before the transaction cannot be
sealed until it ends, so a `sync` ends without them, and `wait --current` goes on waiting, as it promises all that the depot had.

**What did not work.** Polling the lock needs no thread, but never gets a turn beside a busy writer. Only the simulator, which has
one thread, polls.
