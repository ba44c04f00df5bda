//! A van that has to do without a delta says so, and why, in its log, its status and its metrics.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;
use crate::http_support;

use cli_support::Scratch;
use http_support::Client;

#[test]
fn with_only_a_van_that_has_no_steps_in_reach() {
    let larch = Scratch::with_depot();
    larch.ok("put old value");
    let (_depot, address) = larch.serve("depot");
    ["behind", "ahead"].into_iter().for_each(|van| larch.add_van(van, &address));
    larch.ok("put new value");
    larch.ok(&format!("-C ahead sync {address}"));
    for parcel in std::fs::read_dir(larch.path("ahead/parcels/whole")).unwrap() {
        std::fs::remove_file(parcel.unwrap().path()).unwrap();
    }
    let (_ahead, address) = larch.serve("ahead");

    let (_, log) = larch.exits(0, &format!("-C behind sync {address}"));
    assert_eq!(larch.ok("-C behind get new"), "value");
    for said in [log, larch.ok("-C behind status")] {
        assert!(said.contains("trees") && said.contains("because no depot was in reach"), "{said}");
    }
    assert_eq!(larch.json("-C behind status")[0]["mainline"]["compared_trees"]["reason"], "no_depot");
    let mut server = larch.start("-C behind serve --http 127.0.0.1:0 --json");
    let url = server.until(|line| line["event"] == "http")["url"].as_str().unwrap().to_owned();
    let metrics =
        Client::new(&url, &larch.ok("-C behind token --read-only")).ok("GET /metrics").text().to_owned();
    assert!(metrics.contains("larch_tree_comparisons_total{reason=\"no_depot\"} 1\n"), "{metrics}");
}
