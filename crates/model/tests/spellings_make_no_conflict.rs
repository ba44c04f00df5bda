//! Rule 5. `v2` writes JSON with spaces and escapes, and `v1` without.

use crate::support::ends;

#[test]
fn only_the_values_of_fields_count() {
    ends("k=Byp", "spellings; v1 put k B..; v2 put k .y.");
    ends("k=Bxp", "spellings; v1 put k B..; v2 put k B..");
    ends("j=Bxp", "spellings; v1 put j B..; v2 put j B..");
    ends("k=Byp|Cyp", "spellings; v1 put k C..; v2 put k By.");
}
