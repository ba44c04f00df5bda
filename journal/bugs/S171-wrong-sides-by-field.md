# S171. Two needless sides and a stale one, by field

Nothing is lost, and the key is marked as a conflict. Release 0.3 ends each the same way. Later fixes to rules 10, 11 and 13 ended them, and their histories pass.

| Seed | What happened | Test |
|---|---|---|
| 180031865 | A resolution from before its van merged by field was written off, and a later edit carried one of its fields. A depot settled that field. It was a side again when the commit turned up, which [rule 10](../rule-10.md) should prevent | `a_field_of_a_lost_whole_record_does_not_come_back` |
| 180033179 | A crew merged a local branch, and corrected a field. A disk image took the correction back, and edited two other fields. The conflict is right, but the original's side lacks those two edits, against promise 58. With no local branch it has them | `a_doubted_correction_of_a_merge_has_the_fields_that_nobody_disputes` |
| 180045758 | As the first, but the lost resolution merged by field, and chose a side that lacked an inner object | `a_lost_removal_of_an_object_does_not_come_back` |
