# L2532: Reverts beneath a later split lose a lot

**Found by** random stories of survey crews, seed 301989.

**How it showed.** Two crews made the same renumbering. The office reverted one of them, and the other crew's first split, beneath its second. After two choices the lot was under no key.

**Cause.** A revert notes its change as overruled, unless another crew has made it too. It looked for that crew's lineage, byte for byte, but the note of the reverted split had been added to that.
So the lineage said that the lot was back under its old number, while the other crew's renumbering kept that number free. The next ruling believed the lineage, and deleted the new number too.

**Fix.** The records decide. If the withdrawal brings no value back to any key of the change, and a lineage still lists it, the change stands.

**Test.** `reverting_one_of_two_equal_changes_leaves_the_other_on_record`, in `crates/larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`, and the seed in `checks/tests/test_land_stories.py`.
