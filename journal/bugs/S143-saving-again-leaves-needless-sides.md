# S143. Saving edits again leaves needless sides (open)

**Found by** the crew model's histories of devices. About one in 30 ends with a needless side, which the oracle excuses. About one in 1,000 has one that it does not excuse, such as seeds 2077, 2281 and 100249.

**How it shows.** After a device has saved its edits again, a value that it had replaced, undone or reverted is a side of a conflict. No write is lost.

**Cause.** A stand-in can replace only what its new mainline shows. And no commit can take one side out of a conflict without adding another or settling it, which is what seed 2281 needs. The other two seeds were not traced.
A rule that made depots treat an original and its stand-ins as one write would remove most of the kind, but it would be a new rule of merging.

**Test.** `a_value_that_was_undone_is_no_side_once_it_is_saved_again`, in the crew model, is expected to fail.
