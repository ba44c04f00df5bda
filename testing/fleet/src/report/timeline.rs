//! When one replica passed each phase of a night, as seen from outside.

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::topology::Member;

/// Times are seconds since the links opened.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Timeline {
    pub linked: Option<f64>,
    pub began_download: Option<f64>,
    pub had_news: Option<f64>,
    pub links_to_depots: usize,
    /// Bytes in each second. Only a van's are kept.
    pub received: Vec<u64>,
    /// Its count of commits when the links opened.
    commits_at_dusk: Option<u64>,
}

impl Timeline {
    pub fn hear(&mut self, at: f64, event: &Value) {
        let first = |time: &mut Option<f64>| _ = time.get_or_insert(at.max(0.0));
        match event["event"].as_str() {
            Some("connected") => {
                first(&mut self.linked);
                let peer = Member::deserialize(&event["peer"]);
                self.links_to_depots += usize::from(peer.is_ok_and(Member::is_depot));
            }
            Some("downloading") => first(&mut self.began_download),
            Some("mainline") => {
                let commits = event["commits"].as_u64();
                if at < 0.0 || self.commits_at_dusk.is_none() {
                    self.commits_at_dusk = commits;
                } else if commits > self.commits_at_dusk {
                    first(&mut self.had_news);
                }
            }
            _ => {}
        }
    }

    pub fn receive(&mut self, at: f64, bytes: u64) {
        let second = at as usize;
        self.received.resize(self.received.len().max(second + 1), 0);
        self.received[second] += bytes;
    }

    /// How a van's night of `seconds` was spent, if its links can bring `rate` bytes a second.
    pub fn spent(&self, seconds: f64, rate: f64) -> Spent {
        let began = self.began_download.unwrap_or(seconds).min(seconds);
        let mut spent = Spent::default();
        for second in 0..seconds.ceil() as usize {
            let length = (seconds - second as f64).min(1.0);
            let receiving = self.received.get(second).map_or(0.0, |&bytes| bytes as f64 / rate);
            spent.receiving += receiving;
            *match second as f64 {
                start if start + 1.0 <= began => &mut spent.before_download,
                _ if receiving < 0.1 => &mut spent.links_dry,
                _ => &mut spent.links_partly_idle,
            } += length - receiving;
        }
        spent
    }
}

/// Seconds that add up to a van's night.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(super) struct Spent {
    /// Counted at the full rate of all its links.
    pub receiving: f64,
    pub before_download: f64,
    /// In seconds when the links were under a tenth full.
    pub links_dry: f64,
    pub links_partly_idle: f64,
}

#[test]
fn each_second_of_a_night_is_counted_once() {
    let mut timeline = Timeline::default();
    timeline.hear(2.0, &serde_json::json!({"event": "downloading"}));
    for (at, bytes) in [(2.5, 100), (3.5, 50), (6.2, 25), (9.0, 100)] {
        timeline.receive(at, bytes);
    }
    let expected = Spent { receiving: 1.75, before_download: 2.0, links_dry: 2.0, links_partly_idle: 0.75 };
    assert_eq!(timeline.spent(6.5, 100.0), expected);
}
