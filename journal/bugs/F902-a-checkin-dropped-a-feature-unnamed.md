# F902: A check-in took a feature off the map without naming it

**Cause.** A refresh named only records in another coordinate system. One that had stopped being a feature looked deleted.

**Fix.** It names every stored record that the file showed and can no longer show.

**Test.** `a_record_that_stops_being_a_feature_is_named_as_it_leaves_the_file`
