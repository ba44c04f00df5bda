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
