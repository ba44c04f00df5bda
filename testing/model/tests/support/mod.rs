use larch_model::{History, play};

/// `end` is a key and what it must hold, such as `k=B|C`.
#[track_caller]
pub fn ends(end: &str, history: &str) {
    let played = play(&history.parse::<History>().expect("it is well formed"), true);
    assert_eq!(played.violation, None, "{history}");
    assert_eq!(format!("{}={}", &end[..1], played.end[&end[..1]]), end, "{history}");
}
