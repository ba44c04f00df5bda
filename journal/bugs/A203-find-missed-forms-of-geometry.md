# A203. `find` missed forms of geometry that it is said to read

**Found by** the review of clients.

**Cause.** A field's text was read only as WKT or WKB, properties were not looked at, and the reader refuses heights with no `Z`.

**Fix.** One function reads whole values and fields. An index of places is stored under a new name, so that one from 0.3.0 is built again. That costs one scan, and searches scan until then.

**Test.** `every_form_of_a_yard_with_a_hole_lies_in_the_same_place`

**Again.** A GeoPackage's geometry in hex was still missed, since only hex that starts as WKB does was decoded. It is read now, and the index has a third name.
