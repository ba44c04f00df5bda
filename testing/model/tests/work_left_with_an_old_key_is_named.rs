//! A van loses a commit in a restore and then changes its key, while another crew has merged that commit.

use crate::support;

use support::ends;

#[test]
fn the_operator_is_shown_the_commit_and_can_accept_it() {
    ends("k=B", "v1 backup; v1 set k B; v1 meet v2; v1 restore; v2 adopt v1; v1 rekey d2");
    ends("k=-", "d3 twin; v2 image; v2 set k -; v2 send v1; v2 restore; v1 adopt v2; v2 rekey d3+");
}
