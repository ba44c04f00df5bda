//! Writing a branch from inside its own transaction is an error, and not a deadlock.

use larchdb::{ErrorKind, Replica};

#[test]
fn only_the_transactions_own_branch_is_refused() -> larchdb::Result<()> {
    let dir = tempfile::tempdir()?;
    let depot = Replica::init(dir.path().join("depot"), "depot-1")?;
    let (main, side) = (depot.branch("main")?, depot.create_branch("side", "main")?);
    main.transaction(|transaction| {
        transaction.put("a", "1");
        let nested = main.transaction(|_| Ok::<_, larchdb::Error>(()));
        for refused in [main.put("b", "1"), main.import([]), nested] {
            assert_eq!(refused.err().map(|error| error.kind()), Some(ErrorKind::Invalid));
        }
        side.put("b", "1").map(drop)
    })?;
    assert_eq!(main.put("c", "1")?.len(), 2);
    Ok(())
}

#[test]
fn however_the_path_of_a_second_handle_is_spelt() -> larchdb::Result<()> {
    let dir = tempfile::tempdir()?;
    let main = Replica::init(dir.path().join("depot"), "depot-1")?.branch("main")?;
    std::os::unix::fs::symlink("depot", dir.path().join("link"))?;
    for path in ["link", "depot/../depot"] {
        let again = Replica::open(dir.path().join(path))?.branch("main")?;
        let refused = main.transaction(|_| again.put("k", "v").map(drop));
        assert_eq!(refused.err().map(|error| error.kind()), Some(ErrorKind::Invalid));
    }
    Ok(())
}

#[test]
fn a_guard_cannot_wait_for_its_own_save() -> larchdb::Result<()> {
    let dir = tempfile::tempdir()?;
    let main = Replica::init(dir.path().join("depot"), "depot-1")?.branch("main")?;
    let again = main.clone();
    let refused = main.provided(move |_| again.put("a", "1").map(|_| true)).put("b", "1");
    assert_eq!(refused.err().map(|error| error.kind()), Some(ErrorKind::Invalid));
    Ok(())
}

#[test]
fn a_second_guard_adds_to_the_first() -> larchdb::Result<()> {
    let dir = tempfile::tempdir()?;
    let main = Replica::init(dir.path().join("depot"), "depot-1")?.branch("main")?;
    for (first, second) in [(false, true), (true, false), (true, true)] {
        let saved = main.provided(move |_| Ok(first)).provided(move |_| Ok(second)).put("k", "v");
        assert_eq!(saved.is_ok(), first && second);
    }
    Ok(())
}
