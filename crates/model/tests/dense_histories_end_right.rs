//! Copied disks, reverts and write-offs, together on one key.

use crate::support::ends;

/// Expected to fail.
#[test]
#[should_panic(expected = "k=-|Axp, though no field is in dispute")]
fn a_record_whose_revert_was_written_off_is_no_side() {
    let remade = "fields; d1 revert 0; v2 load d1; v2 set k .y.; v2 send d2; d2 write-off; v1 load d2";
    ends("k=-", &format!("{remade}; v1 set k .~~; v1 commit; v1 set k -; v2 set k -"));
}

#[test]
#[should_panic(expected = "on crew/v3, k=Axq, where only C.. can stand")]
fn a_van_shows_a_reverted_creation_that_its_unsent_edit_keeps() {
    let remade = "fields; v2 set k -; v2 sync d2; v2 revert 0; d2 set k C..; v3 hear d2; v2 sync d2";
    ends("k=Cxq", &format!("{remade}; v2 revert 0; v2 sync d2; v3 import k ..q; v2 send v3"));
}
