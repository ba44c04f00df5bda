//! Short histories whose right end is plain. Most of them once went wrong.

use larch_model::{History, play};

/// `end` is a key and what it must hold, such as `k=B|C`.
#[track_caller]
fn ends(end: &str, history: &str) {
    let played = play(&history.parse::<History>().expect("it is well formed"), true);
    assert_eq!(played.violation, None, "{history}");
    assert_eq!(format!("{}={}", &end[..1], played.end[&end[..1]]), end, "{history}");
}

#[test]
fn writes_replace_what_they_saw_and_no_more() {
    ends("k=C", "v1 put k B; v1 sync d1; v2 sync d1; v2 put k C");
    ends("k=B|C", "v1 put k B; v2 put k C");
    ends("k=A|C", "v1 put k C; d1 put k B; d1 integrate; d1 put k A");
    ends("k=Byq", "fields; v1 put k B..; v2 put k .y.; v3 put k ..q");
}

#[test]
fn only_a_write_that_says_so_settles_a_conflict() {
    ends("k=B|C", "v1 put k B; d1 put k C; v1 sync d1; v1 put k D");
    ends("k=D", "v1 put k B; d1 put k C; v1 sync d1; v1 set k D");
}
