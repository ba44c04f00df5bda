# A204. An empty point in a collection made `find` wrong both ways

**Found by** the review of clients.

**Cause.** `geo` has no empty point, and the failed conversion was taken for an answer.

**Fix.** `outline` leaves empty points out, and cannot fail.

**Test.** `every_form_of_a_yard_with_a_hole_lies_in_the_same_place`
