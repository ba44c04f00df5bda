//! The `bundle` commands, as an operator would use them.

use crate::cli_support;

use cli_support::Scratch;

#[test]
fn a_van_is_seeded_and_then_kept_in_step_by_files() {
    let scratch = Scratch::with_depot();
    scratch.ok("put parcel/1 orchard");
    assert!(scratch.ok("bundle create seed.bundle").contains("all of mainline"));
    let (server, address) = scratch.serve("depot");
    scratch.write("invitation", scratch.ok("invite van-1"));
    scratch.ok(&format!("clone {address} van --invite invitation --seed seed.bundle"));
    server.terminate();

    scratch.ok("-C van put parcel/2 meadow");
    scratch.ok("-C van bundle create out.bundle");
    assert_eq!(scratch.json("bundle info out.bundle")[0]["commits"], 1);
    assert_eq!(scratch.json("bundle apply out.bundle")[0]["commits_gained"], 1);
    scratch.ok("bundle create back.bundle --reply-to out.bundle");
    scratch.ok("-C van bundle apply back.bundle");
    assert_eq!(scratch.ok("-C van root main"), scratch.ok("root main"));
    assert_eq!(scratch.ok("get parcel/2"), "meadow");

    scratch.fails(4, "-C van bundle apply invitation", "not a bundle");
    scratch.fails(4, &format!("clone {address} other --invite invitation --seed back.bundle"), "--whole");
}
