//! Pending work that replaces or withdraws one write must not hide an equal value that the crew has delivered since.
//! The oracle judges the van's branch after every step.

use crate::support::ends;

#[test]
fn beside_another_crews_unsent_write() {
    for (start, [one, other, third]) in [("", ["B", "C", "D"]), ("fields; ", ["Bxp", "Cxp", "Dxp"])] {
        let opened = format!("{start}v1 set k {one}; v1 sync d1; v2 load d1; v3 set k {other}; v3 sync d1");
        let kept = format!("v2 set k {third}; v1 sync d1; v1 keep k 0; v1 sync d1; v2 send v1; v1 adopt v2");
        ends(&format!("k={one}|{third}"), &format!("{opened}; {kept}"));
        ends(&format!("k={one}|{third}"), &format!("{opened}; v2 load d1; {kept}"));
    }
}

#[test]
fn beside_a_local_branchs_write() {
    ends("k=A|C", "v1/t set k C; v1 set k B; v1 sync d1; v1 set k A; v1 sync d1; v1 merge t");
}

#[test]
fn after_a_revert_of_its_first_write() {
    ends("k=B", "v1 set k B; v2 set k C; v2 sync d1; v1 sync d1; v1 keep k 0; v1 sync d1; v1 revert 1");
}

#[test]
fn after_another_crews_revert_of_its_first_write() {
    let kept = "v2 set k B; v1 set k C; v2 sync d1; v1 sync d1; v1 keep k 0; v1 sync d1";
    ends("k=B", &format!("{kept}; v2 load d1; v2 revert 2; v2 send v1; v1 adopt v2"));
}

#[test]
fn and_a_save_that_replaces_it_is_no_put_back() {
    let local = "v2/t set k D; v2 merge t; v2/t set k -; v2/t commit; v2 undo; v2 set k D; v2/t set k B";
    ends("k=-", &format!("{local}; v2 sync d1; v2 merge t; v2 set k -; v2 commit"));
}

#[test]
fn by_field_beside_another_crews_unsent_text() {
    let kept = "fields; v1 set j B..; v1 set j ..q; v1 commit; v2 import j .._; d1 save ..q .x.; v1 load d1";
    let picked = "v1 import j ..p; v1 keep j 0; v2 meet v1; v1 set j ..p; v1 pick 3; v1 sync d2";
    ends("k=Axp", &format!("{kept}; {picked}; v2 set j T; v2 send v1; v1 adopt v2"));
}

#[test]
fn a_resolution_still_replaces_its_crews_equal_value() {
    let opened = "v4 set k B; v4 sync d2; v1 put k C; v2 put k C; v3 load d2; v1 sync d2; v3 send v2";
    ends("k=-|D", &format!("{opened}; v2 set k -; v1 set k D; v1 send v2; v2 adopt v1"));
}

#[test]
fn an_edit_of_a_creation_that_was_put_back_is_marked_as_a_guess() {
    let remade = "fields; v2 set k -; v2 commit; v2 set k B..; v2/t set k .y.";
    ends("j=-", &format!("{remade}; v2 set k A..; v2 sync d1; v2 merge t"));
}

#[test]
fn a_rival_creation_that_is_put_back_leaves_no_part_of_itself() {
    let made =
        "fields; v1 set k -; v1 sync d1; v1 set k B..; d1 send v2; v1 set k .y.; v1 commit; v2 set k .y.";
    ends(
        "k=Ayp",
        &format!("{made}; v1 set k .~~; v1 send d1; v1 set k -; v1 get d1; v2 sync d1; v1 hear d1"),
    );
}

#[test]
fn or_marks_the_key_if_others_changed_it_and_changed_it_back() {
    for at in ["v1", "d1"] {
        let back = "v2 set k B; v2 sync d1; v3 sync d1; v3 set k A; v3 sync d1; v1 sync d1";
        ends("k=A|C", &format!("{at}/t set k C; {back}; {at} merge t"));
    }
}

#[test]
fn or_marks_the_key_after_a_depot_has_cancelled_its_put_back() {
    let merged = "records; v1 set k Byp; v1 set k .._; v1 sync d2; v2 sync d2; v1 set k .~~; v1 sync d1";
    let put_back =
        "v1 set k .x.; v2 send v1; v1 set k .y.; v1 commit; v1 set k .x.; v2 set k .~~; v1 sync d2";
    ends("j=-", &format!("{merged}; {put_back}; d2 revert 0; v1 sync d2; v2 send v1; v1 adopt v2"));
}
