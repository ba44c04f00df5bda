# N33: a full van said that its work was delivered when it was not

Found by an audit, and by an experiment on that audit's lead. The fix of N4 added the path.

**How it showed.** A depot was restored from before a van's Monday. The full van sent Tuesday, and said "this replica's work was delivered". Tuesday could not merge, and
Monday was on the van alone. It said the same after handing its work to another van.

**Cause.** Delivering without mainline made one `Settle` and ended. An ordinary sync finds both things out from the mainline that it takes.

**Fix.** A full van offers a depot all the commits that it keeps, unless they are on one mainline. The depot's answer counts the van's commits that cannot merge.
The message tells apart delivered, stuck, and with a van.

**Tests.** `a_full_van_gives_a_restored_depot_its_earlier_days_too` and `a_full_van_says_when_its_work_is_stuck_or_only_with_a_neighbour`, in
`crates/larchdb/tests/room/transfers_fit_the_disk.rs`.

**Cost.** The ids of those commits cross the link. `Settled` has a new field.

**With a depot of e7d3cb9,** which does not send that field, stuck work still read as delivered. The van now says that its work has reached the depot, and that the depot does not
say whether it merged. That depot's list of sought commits cannot tell either: it may be for another van's work, and is not renewed while any commit is being fetched.
The test is `a_full_van_does_not_take_an_earlier_depots_silence_for_delivery`, in `crates/larchdb/src/tests/a_later_release_is_understood.rs`.
