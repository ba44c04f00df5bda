//! Copied disks, reverts and write-offs, together on one key.

use crate::support::ends;

/// Expected to fail.
#[test]
#[should_panic(expected = "k=-|Axp, though no field is in dispute")]
fn a_record_whose_revert_was_written_off_is_no_side() {
    let remade = "fields; d1 revert 0; v2 load d1; v2 set k .y.; v2 send d2; d2 write-off; v1 load d2";
    ends("k=-", &format!("{remade}; v1 set k .~~; v1 commit; v1 set k -; v2 set k -"));
}
