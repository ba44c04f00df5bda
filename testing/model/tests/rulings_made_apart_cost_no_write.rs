//! A depot rules before it has heard everything. A member may then be refused, but its work gets home in the end.

use crate::support;

use support::ends;

#[test]
fn a_van_that_the_ruling_depot_had_not_heard_of_comes_back_with_a_new_key() {
    ends("k=B", "v1 rekey d1; v1 set k B; d1 rotate; v2 rekey d1; v2 send d2; d2 recover");
    ends("k=B", "v2 rekey d2; v2 set k B; d2 rotate; v1 get d2; v1 sync d1; d2 revoke v2; d1 recover");
}

#[test]
fn a_later_ruling_that_missed_a_revocation_lets_it_count_again() {
    ends("k=B", "d1 revoke d2; d1 recover; d1 send v2; d2 recover; d2 set k B; v3 load d2; v2 get v3");
}
