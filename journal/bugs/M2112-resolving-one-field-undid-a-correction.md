# M2112. Resolving one field undid the correction of another

**Found by** an independent test.

**How it showed.** Two crews edited a record that a third had an older version of. One of the two had corrected a field to its old value. `resolve --field owner` brought the wrong value back.

**Cause.** Every side was compared with the conflict's one base. Against that, the correction looked like no edit, and the other crew's copy of the wrong value looked like one.

**Fix.** The base counts only if every writer was shown it, or if there are just two writers and neither resolved an earlier conflict. Otherwise a difference in another field leaves the conflict open.
That costs a van some choices: it lacks other crews' commits, so with three writers it cannot tell. For the same reason, it cannot see that one of two writers had resolved a conflict.

**Test.** `a_field_that_one_side_has_corrected_is_not_taken_for_the_others_edit`.
