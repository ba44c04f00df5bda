use itertools::Itertools;
use larch_tree::KeyRange;
use larch_workload::Random;

use super::samples::*;
use super::*;
use crate::{Change, Version};

#[test]
fn the_log_gives_back_every_save_that_was_not_undone() -> Result<()> {
    let session = &session();
    for seed in 0..300 {
        let (saves, change, versions) = any_saves(session, seed);
        assert!(saves.are_sound(session, change)?, "seed {seed}");
        assert_eq!(saves.fitted_to(session, change, versions[versions.len() - 1], |_| true)?, saves);
        let log = SaveLog::new(session, saves, change, 1000)?;
        let made = (0..).zip(versions.iter().tuple_windows()).flat_map(|(save, (before, after))| {
            before.diff(session, *after, KeyRange::ALL).map(move |update| (save, update.unwrap()))
        });
        let read: Vec<_> = log.writes(KeyRange::ALL).try_collect()?;
        assert!(read == made.sorted_by_key(|(_, update)| update.key.clone()).collect_vec(), "seed {seed}");
        let headings =
            (0..versions.len() - 1).map(heading).map(|it| (it.time, it.note.and_then(|it| it.message)));
        assert!(log.saves().map(Result::unwrap).map(|it| (it.time, it.message)).eq(headings), "seed {seed}");
    }
    Ok(())
}

#[test]
fn joined_logs_give_back_every_save_of_each() -> Result<()> {
    let session = &session();
    for seed in 0..200 {
        let (random, mut stretches) = (&mut Random::new(seed), Vec::new());
        let (mut versions, made) = (vec![any_version(session, random, Version::default())], 2 + seed % 4);
        while (stretches.len() as u64) < made {
            let (mut saves, before) = (Saves::default(), versions[versions.len() - 1]);
            let (mut change, start) = (Change { before, after: before }, versions.len());
            for _ in 0..=random.below(4) {
                let after = any_version(session, random, change.after);
                if after != change.after {
                    if versions.len() > start {
                        saves = if saves.is_empty() { Saves::first(session, heading(0))? } else { saves };
                        saves = saves.with_save(session, change, after, heading(0))?;
                    }
                    change.after = after;
                    versions.push(after);
                }
            }
            let stretch = Stretch { saves, change: change.sparse(session)?, time: 1000, extent: Extent::All };
            stretches.extend((versions.len() > start).then_some(stretch));
        }
        let net = |versions: &[Version]| Change { before: versions[0], after: versions[versions.len() - 1] };
        let (mut saves, extent) = Saves::joined(session, &stretches, net(&versions))?;
        assert_eq!(extent, Extent::All, "seed {seed}");
        while versions.len() > 2 {
            let made = (0..).zip(versions.iter().tuple_windows()).flat_map(|(save, (before, after))| {
                before.diff(session, *after, KeyRange::ALL).map(move |update| (save, update.unwrap()))
            });
            let log = SaveLog::new(session, saves, net(&versions), 1000)?;
            let read: Vec<_> = log.writes(KeyRange::ALL).try_collect()?;
            assert!(read == made.sorted_by_key(|(_, it)| it.key.clone()).collect_vec(), "seed {seed}");
            versions.truncate((versions.len() - 1 - random.below(3) as usize).max(2));
            saves = saves.truncated(session, versions.len() as u32 - 1, net(&versions))?;
        }
    }
    Ok(())
}

#[test]
fn saves_that_were_fitted_to_another_change_are_sound() -> Result<()> {
    let session = &session();
    for seed in 0..100 {
        let (saves, _, versions) = any_saves(session, seed);
        let after = any_version(session, &mut Random::new(seed + 1000), versions[1]);
        let change = Change { before: versions[0], after };
        assert!(saves.fitted_to(session, change, after, |key| key[0] == 0)?.are_sound(session, change)?);
    }
    Ok(())
}

#[test]
fn saves_that_cannot_be_read_are_unsound() -> Result<()> {
    let session = &session();
    let after = Version::default().write(session, [Ok(larch_tree::Edit::put("a", "2"))].into_iter())?;
    let part = |key: &'static str, save, index| Row::Part(key.into(), Part { save, index }, "1".into());
    let is_sound = |extra: Vec<Row>| {
        let rows =
            [Row::Save(0, heading(0)), Row::Save(1, heading(1)), Row::Key("a".into(), 1), part("a", 0, 1)];
        let saves = Saves::default().with_rows(session, rows.into_iter().chain(extra).map(Ok))?;
        saves.are_sound(session, Change { before: Version::default(), after })
    };
    assert!(is_sound(Vec::new())?);
    let long = Note { person: Some("x".repeat(257)), ..Note::default() };
    for wrong in [
        Row::Unlisted(2),
        Row::Key("a".into(), 2),
        Row::Key("unchanged, with no state".into(), 1),
        Row::Save(1, Heading { time: 0, note: Some(long) }),
        part("a", 1, 1),
        part("a", 0, 0),
        part("not listed, and so beyond any check of limits", 0, 1),
    ] {
        assert!(!is_sound(vec![wrong.clone()])?, "{wrong:?}");
    }
    Ok(())
}
