# M2112. Resolving one field undid the correction of another

**Found by** an independent test.

**How it showed.** Two crews edited a record that a third had an older version of. One of the two had corrected a field to its old value. `resolve --field owner` brought the wrong value back.

**Cause.** Every side was compared with the conflict's one base. Against that, the correction looked like no edit, and the other crew's copy of the wrong value looked like one.

**Fix.** The base counts only if every writer was shown it, or if a depot finds that it is the latest value which any two writers had both seen. Otherwise a difference in another field leaves the conflict open.
That costs a van most such choices, since it lacks other crews' commits.

A first fix trusted the base whenever there were just two writers, unless one's last commit was a resolution. An independent test broke that with one more edit after the resolution, and on any third van.

**Test.** `a_field_that_one_side_has_corrected_is_not_taken_for_the_others_edit`.
