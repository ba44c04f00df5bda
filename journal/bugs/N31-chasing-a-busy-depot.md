# N31: `wait --current`, a depot's `sync` and a depot's `clone` never ended beside a busy depot

Found by an audit. They are further cases of N11 and N29.

**How it showed.** An app on the depot integrated four times a second, and the round trip was 600 ms. All three were still running after 90 s.

**Cause.** Each waited for the peer's newest mainline, which is always a round trip ahead.

**Fix.** Each waits for what the peer had when it began. A van asks for its receipt once it is past the mainline that it first heard of. A depot is done with any plan
that it asked for after it began. A new depot stops following mainline while it fetches the history, and makes no second round. They now take 3, 19 and 15 s.

**Test.** `nothing_chases_a_depot_that_keeps_committing`, in the simulator's `deadlines.rs`.

**Cost.** A new depot is a little behind when its clone ends, and catches up when it serves.

**Seen and left.** A depot fetches the ledgers that commits name one after another, a round trip each. That is most of those 19 and 15 s.
