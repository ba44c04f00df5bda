//! Larch 0.2 had a copy correct its own commits, and kept notes of those that it had yet to correct. They become
//! [words](Word) of the default branch's next commit.

use larch_history::{CommitId, Word};
use larch_records::names::home_branch;
use larch_store::{Batch, Session};

use crate::Result;
use crate::replica::commits::Commits;
use crate::replica::current;
use crate::replica::rescue::unless_damaged;
use crate::replica::stints::UntoldWords;
use crate::tables::{COMMITS, DOUBTED_MERGES, IDENTITY, INBOX, STALE_COMMITS, UNDID_A_MERGE};

pub fn put_doubts_into_words(session: &Session, batch: &mut Batch) -> Result<()> {
    let (unsent, stale) = (DOUBTED_MERGES.keys(session)?, STALE_COMMITS.keys(session)?);
    let Some(identity) = IDENTITY.get(session, &())? else { return Ok(()) };
    let home = home_branch(&identity.certificate);
    if UNDID_A_MERGE.has(session, &())? {
        // Nothing says which merge it was. Naming a commit that was never merged does no harm.
        for id in unmerged_local_commits(session, identity.certificate.name(), &home)? {
            UntoldWords::note(batch, id, Word::Unmerged);
        }
        UNDID_A_MERGE.remove(batch, &());
    }
    for &id in &unsent {
        if COMMITS.has(session, &id)? && !is_in_mainline(session, id)? {
            Commits::share(batch, id);
        }
    }
    for (table, commits) in [(DOUBTED_MERGES, unsent), (STALE_COMMITS, stale)] {
        for id in commits {
            table.remove(batch, &id);
            UntoldWords::note(batch, id, Word::Doubted);
            crate::replica::copies::doubt_branch(batch, &home);
        }
    }
    Ok(())
}

fn unmerged_local_commits(session: &Session, author: &str, home: &str) -> Result<Vec<CommitId>> {
    let mut found = Vec::new();
    for id in COMMITS.keys(session)? {
        if !INBOX.has(session, &id)?
            && !is_in_mainline(session, id)?
            && let Some(held) = unless_damaged(COMMITS.get(session, &id))?.flatten()
        {
            found.extend((held.author() == author && held.commit.summary.branch != home).then_some(id));
        }
    }
    Ok(found)
}

fn is_in_mainline(session: &Session, id: CommitId) -> Result<bool> {
    let listed = current(session).and_then(|current| current.mainline.ledger.lists(session, id));
    Ok(unless_damaged(listed)? == Some(true))
}

/// Larch 0.2 left such a note only if it stopped between noticing and correcting, so no stored fleet has one.
#[test]
fn a_stale_commit_replaces_nothing() -> Result<()> {
    let dir = tempfile::tempdir().unwrap();
    let depot = crate::Replica::init(dir.path().join("depot"), "depot-1")?;
    let main = depot.branch("main")?;
    let [_, stale] = ["old", "new"].map(|value| main.put("k", value).and_then(|_| main.commit("")));
    let (session, mut batch) = (depot.session()?, Batch::default());
    STALE_COMMITS.set(&mut batch, &stale?.unwrap(), &());
    crate::tables::STEPS_DONE.set(&mut batch, &(), &2);
    session.commit(batch)?;

    let upgraded = crate::Replica::open(depot.dir())?;
    upgraded.branch("main")?.commit("")?;
    upgraded.integrate()?;
    assert_eq!(upgraded.snapshot("main")?.state("k")?.values().count(), 2);
    assert!(STALE_COMMITS.keys(&upgraded.session()?)?.is_empty());
    Ok(())
}
