//! A served van shows a newer mainline beneath its saves, and still commits them on the one that they began on.

use larch_model::{History, Theme, invent, play};

use crate::support::ends;

const FOLLOWED: &str = "v1 set j B; d1 set k B; d1 integrate; v1 hear d1";

/// Had the van not shown `B`, its save of `A` would have changed nothing.
#[test]
fn a_save_to_a_key_that_has_moved_replaces_what_the_branch_showed() {
    ends("k=A", &format!("{FOLLOWED}; v1 set k A"));
    ends("k=C", &format!("{FOLLOWED}; v1 set k C"));
    ends("k=C", &format!("{FOLLOWED}; v1 undo; v1 import k C"));
}

#[test]
fn a_step_that_moves_a_saved_key_waits_for_the_seal() {
    ends("k=B|C", "v1 set k C; d1 set k B; d1 integrate; v1 hear d1");
    ends("k=B|C", "v1 set k C; v1 set k A; v1 set j B; d1 set k B; d1 integrate; v1 hear d1; v1 set k C");
}

#[test]
fn a_save_does_not_replace_a_later_write_of_the_value_that_it_found() {
    ends("k=A|C", "v1 set k C; d1 set k B; d1 integrate; d1 set k A; d1 integrate; v1 hear d1");
}

#[test]
fn a_key_that_moved_only_in_mainline_is_not_put_back() {
    ends("k=A", "v1 set k B; v1 send d1; v1 set j B; v1 hear d1; v1 set k A");
}

#[test]
fn the_start_outlives_a_collection_and_a_copy() {
    ends("j=B", "v1 set k B; v1 send d1; v1 set j B; v1 hear d1; v1 collect");
    ends("j=-|B", &format!("{FOLLOWED}; v1 image; v1 restore"));
    ends("j=-|B", &format!("{FOLLOWED}; v1 mirror; v1 undo"));
}

#[test]
fn a_sample_of_such_histories_passes() {
    for seed in 0..20 {
        let history: History = invent(seed, Theme::all(), &[Theme::Serving]);
        assert_eq!(play(&history, false).violation, None, "seed {seed}");
    }
}

#[test]
fn no_write_off_goes_beneath_a_save_though_the_commit_came_after_it() {
    ends(
        "j=C",
        "v4 set k D; v4 sync d2; v4 set k A; v4 send d1; v2 set j C; d1 write-off; v2 hear d2; v2 hear d1",
    );
}
