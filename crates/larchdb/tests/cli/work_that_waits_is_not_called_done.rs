//! When a depot cannot merge a van's work, `sync` and `/health` say so, and a write-off tells what it takes.
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use cli_support::Scratch;

#[test]
fn a_van_with_no_work_is_told_that_it_cannot_follow_its_depot() {
    let larch = Scratch::with_depot();
    let (server, address) = larch.serve("depot");
    larch.ok("backup restored");
    larch.ok("put k office");
    larch.ok("backup later");
    larch.add_van("van", &address);
    assert_eq!(larch.exits(0, &format!("-C van sync {address}")).1, "");
    drop(server);

    larch.ok("-C restored put j later");
    let (_server, address) = larch.serve("restored");
    let told = larch.command(&format!("-C van sync {address}")).output().unwrap();
    // After a minute on that mainline the van reports it, and waits.
    let note = String::from_utf8(told.stderr).unwrap();
    assert!(note.contains("has another mainline") || told.status.code() == Some(11), "{note}");
}

#[test]
fn until_the_lost_commit_is_written_off() {
    let larch = Scratch::with_depot();
    let (server, address) = larch.serve("depot");
    larch.ok("backup restored");
    larch.ok("put k office");
    larch.ok("backup later");
    // A clone brings the value, but not a commit that the last backup has.
    larch.add_van("van", &address);
    drop(server);

    let mut server = larch.start("-C restored serve --listen 127.0.0.1:0 --http 127.0.0.1:0 --json");
    let url = server.until(|line| line["url"].is_string())["url"].as_str().unwrap().to_owned();
    let address = server.until(|line| line["event"] == "listening")["address"].as_str().unwrap().to_owned();
    let health = || {
        let request = ureq::get(format!("{url}/health")).config().http_status_as_error(false).build();
        request.call().unwrap().body_mut().read_to_string().unwrap()
    };
    larch.ok("-C van put j crew");
    let (said, complaint) = larch.exits(11, &format!("-C van sync {address}"));
    assert!(said.starts_with("Only partly synced") && complaint.contains("1 commit cannot merge yet"));
    assert!(health().contains("waiting"));
    let page = ureq::get(&url).header("Authorization", format!("Bearer {}", larch.ok("-C restored token")));
    let page = page.call().unwrap().body_mut().read_to_string().unwrap();
    assert!(page.contains("Needs attention") && page.contains("Commits are waiting for others"), "{page}");

    let restored = larchdb::Replica::open(larch.path("restored")).unwrap();
    let lost = restored.status().unwrap().waiting[0].needs[0];
    larch.ok(&format!("-C restored integrate --write-off {lost}"));
    assert!(!health().contains("waiting"));
    let tag = format!("before-write-off-{}", lost.short());
    assert!(larch.exits(0, &format!("-C van sync {address}")).1.contains(&format!("larch diff main {tag}")));
    assert!(larch.ok(&format!("-C van diff main {tag}")).contains("office"));
}
