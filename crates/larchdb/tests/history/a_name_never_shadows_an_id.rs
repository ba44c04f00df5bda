//! A root or a commit id always means that version, so no branch or tag may be called like one.

use larchdb::{ErrorKind, Replica};

#[test]
fn ids_are_refused_as_names_and_dates_are_not() -> larchdb::Result<()> {
    let dir = tempfile::tempdir()?;
    let depot = Replica::init(dir.path().join("depot"), "depot-1")?;
    let main = depot.branch("main")?;
    main.put("k", "A")?;
    let commit = main.commit("")?.expect("there is a save");
    let root = depot.integrate()?.main.root().to_string();
    let unmerged_root = main.put("k", "B")?.root().to_string();
    let short = commit.short();
    let to_first_letter = &short[..short.find(char::is_alphabetic).map_or(short.len(), |at| (at + 1).max(6))];

    for id in [&root, &root[..12], &root[..7], &root[..4], &commit.to_string(), &short, to_first_letter] {
        assert_eq!(depot.tag(id, "main").err().map(|it| it.kind()), Some(ErrorKind::Invalid), "{id}");
        assert_eq!(depot.create_branch(id, "main").err().map(|it| it.kind()), Some(ErrorKind::Invalid));
        assert_eq!(depot.snapshot(id)?.get("k")?.as_deref(), Some(&b"A"[..]));
    }
    assert!(depot.tag(&unmerged_root, "main").is_err());
    for name in ["2027", "cafe", "2027-0301", "202703011800", "2027-03-01"] {
        depot.tag(name, "main")?;
    }
    Ok(())
}
