//! A write-off takes a revoked van's commits off the branches that had merged them, and loses none for good.

use crate::support;

use support::ends;

const WRITTEN_OFF: &str = "v1 put j B; v1 commit; v1 put k C; d1 revoke v1; v1 send v2; v2 adopt v1; \
                           v2 put k D; v2 sync d1; d1 write-off; v2 sync d1";

#[test]
fn the_commit_behind_a_written_off_one_merges_once_its_author_is_back() {
    ends("j=B", WRITTEN_OFF);
    ends("j=B", &format!("{WRITTEN_OFF}; v2 collect; v1 rekey d1"));
}

#[test]
fn the_work_that_was_built_on_them_stands() {
    ends("k=D", WRITTEN_OFF);
}
