//! A van can show a side that its pending work has replaced. Saving that value again must count.

use crate::support::ends;

/// `v1` shows `A|C`, though its `C` has replaced `A` by way of `B`.
const SEEMS_OPEN: &str = "v1 set k B; v1 sync d1; d1 revert 0; v1 set k C; v1 load d1";

#[test]
fn the_side_goes_if_nobody_saves_it() {
    ends("k=C", SEEMS_OPEN);
}

#[test]
fn an_imported_row_keeps_it() {
    ends("k=A|C", &format!("{SEEMS_OPEN}; v1 import k A"));
}

#[test]
fn a_pick_keeps_it() {
    let replaced = "v2 set k C; v2 send v3; v3 adopt v2; v3 set k -; v3 sync d2; d2 revert 0; v3 set k A";
    let reopened = "v1 sync d2; v1 send v3; v3 set k C; v3 sync d1; v3 revert 0";
    ends("k=A|C", &format!("{replaced}; {reopened}; v3 pick 0"));
}

#[test]
fn a_row_keeps_it_where_mainline_has_the_same_values_in_conflict() {
    let reverted = "v3 set k C; v1 set k B; v1 sync d1; v1 set k -; v1 sync d1; d1 revert 0; v3 sync d1";
    ends("k=B|C", &format!("{reverted}; v1 set k C; v1 load d1; v1 import k B"));
}
