//! A crew that never pauses sees a colleague's work long before its own saves are sealed.

use std::time::Duration;

use tokio::time::sleep;

use super::a_stream_is_only_a_head_start::link;
use super::no_wait_lasts_for_ever::{running, simulate};
use super::support::*;
use crate::files::{CheckinOptions, Extent, checkin, checkout};
use crate::{Edit, KeyRange};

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

#[test]
fn a_working_copy_of_such_a_branch_is_known_to_show_only_its_own_saves() {
    let fleet = Fleet::with_keys(0);
    let lot =
        r#"{"type":"Feature","properties":{"name":"lot1"},"geometry":{"type":"Point","coordinates":[1,2]}}"#;
    for key in ["lot1", "lot2"] {
        home(&fleet.depot).put(key, lot.replace("lot1", key)).unwrap();
    }
    let van = fleet.van("van");
    let Fleet { depot, served, dir } = fleet;
    drop(served);
    let file = dir.path().join("lots.gpkg");
    simulate(async {
        link(&running(&van), &running(&depot));
        sleep(Duration::from_secs(5)).await;
        for save in 0..50 {
            home(&van).put("own", save.to_string()).unwrap();
            if save < 3 {
                commit_edit(&home(&depot), Edit::put("theirs", save.to_string()));
            }
            sleep(Duration::from_millis(100)).await;
        }
        let shown = home(&van).snapshot().unwrap();
        assert!(shown.origin().has_saves && text(&shown, "theirs") == Some("2".into()));
        let lots = Extent { range: KeyRange::prefix(b"lot"), ..Extent::default() };
        checkout(&home(&van), &file, &lots, drop).unwrap();
        commit_edit(&home(&depot), Edit::delete("lot1"));
        sleep(Duration::from_secs(10)).await;
    });
    assert_eq!(text(&home(&van).snapshot().unwrap(), "lot1"), None);
    rusqlite::Connection::open(&file).unwrap().execute("delete from lots where name = 'lot1'", []).unwrap();
    checkin(&home(&van), &file, CheckinOptions::default(), || Ok(())).unwrap();
}
