//! Memory follows the number of commits, not its square, in the real program.
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use cli_support::Scratch;
use larchdb::Replica;

/// The peak MiB of a van that learns a mainline under this many pending commits, and of a depot that takes them.
fn peaks_with_pending(commits: usize) -> [u64; 2] {
    let scratch = Scratch::with_depot();
    let (server, address) = scratch.serve("depot");
    scratch.add_van("van", &address);
    server.terminate();
    let crew = Replica::open(scratch.path("van")).unwrap().branch("crew/van").unwrap();
    // A key's second write makes the merge ask whether it had seen the first.
    for number in 0..commits {
        crew.put(format!("lot/{}", number % (commits / 2)), number.to_string()).unwrap();
        crew.commit("").unwrap();
    }
    scratch.ok("put lot/0 office");
    scratch.ok("integrate");
    scratch.ok("-C van bundle create out.bundle");
    scratch.ok("bundle create back.bundle --reply-to out.bundle");
    let van = scratch.peak_mib("-C van bundle apply back.bundle");
    assert_eq!(scratch.json("-C van conflicts").len(), 1);
    let depot = scratch.peak_mib("bundle apply out.bundle");
    assert_eq!(scratch.ok("root main"), scratch.ok("-C van root"));
    assert_eq!(scratch.ok("get lot/1"), (commits / 2 + 1).to_string());
    [van, depot]
}

/// With a set of ancestors for each commit, the further 4,500 took 630 MB.
#[test]
fn thousands_of_pending_commits_take_little_memory_each() {
    for (few, many) in peaks_with_pending(1500).into_iter().zip(peaks_with_pending(6000)) {
        assert!(many < few + 100, "{few} MiB grew to {many}");
    }
}
