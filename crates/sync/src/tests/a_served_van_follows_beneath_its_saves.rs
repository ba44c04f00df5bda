//! A crew that never pauses sees a colleague's work long before its own saves are sealed.

use std::time::Duration;

use tokio::time::sleep;

use super::a_stream_is_only_a_head_start::link;
use super::no_wait_lasts_for_ever::{running, simulate};
use super::support::*;

#[test]
fn a_step_shows_while_the_saves_stay_unsealed() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    simulate(async {
        link(&running(&van), &running(&depot));
        sleep(Duration::from_secs(5)).await;
        home(&depot).put("theirs", "1").unwrap();
        home(&depot).commit("").unwrap();
        for save in 0..50 {
            home(&van).put("own", save.to_string()).unwrap();
            sleep(Duration::from_millis(100)).await;
        }
        let shown = home(&van).snapshot().unwrap();
        assert_eq!([text(&shown, "theirs"), text(&shown, "own")], [Some("1".into()), Some("49".into())]);
        assert!(shown.origin().has_saves && shown.origin().commits.is_empty());
        assert_eq!(text(&main_of(&depot), "own"), None);

        sleep(Duration::from_secs(5)).await;
        assert_eq!(text(&main_of(&depot), "own"), Some("49".into()));
    });
}
