//! The oracle alone, given deeds and then right and wrong results. One that passed everything would prove nothing.

use larch_model::oracle::{Commits, Deed, Grain, Intent, Merge, Occasion, Oracle, Sight, Stint};
use larch_model::{Fault, Sides, Value};
use larchdb::{CommitId, Hash};

fn commit(number: u8) -> CommitId {
    CommitId { height: number.into(), hash: Hash([number; 32]) }
}

fn sides(text: &str) -> Sides {
    Sides(text.split_terminator('|').map(|word| Value::spelled(word, &Value::Absent)).collect())
}

/// Commits 1, 2 and so on. Each has the commits that it had seen, its intent, what was shown and what was written.
#[track_caller]
fn judge(grain: Grain, deeds: &[(&[u8], Intent, &str, &str)], right: &str, wrong: &[(&str, Fault)]) {
    let (mut oracle, mut all) = (Oracle::default(), Commits::new());
    for (number, (saw, intent, shown, written)) in (1..).zip(deeds) {
        let sight = Sight { merged: saw.iter().copied().map(commit).collect(), ..Sight::default() };
        let deed =
            Deed { key: "k".into(), intent: intent.clone(), shown: sides(shown), written: sides(written) };
        oracle.record(Occasion { commit: commit(number), author: "v1", sight: &sight, grain }, deed, None);
        all.insert(commit(number));
    }
    assert_eq!(oracle.judge_mainline(&all, b"k", &sides(right)), Ok(()));
    for (found, fault) in wrong {
        let verdict = oracle.judge_mainline(&all, b"k", &sides(found));
        assert_eq!(verdict.map_err(|it| it.fault), Err(*fault), "{found}");
    }
}

#[test]
fn a_write_replaces_only_what_was_shown() {
    let deeds =
        [(&[][..], Intent::Put, "-", "A"), (&[1], Intent::Put, "A", "B"), (&[1], Intent::Put, "A", "C")];
    judge(Grain::Whole, &deeds, "B|C", &[("C", Fault::Lost), ("A|B|C", Fault::FalseConflict)]);
}

#[test]
fn a_join_replaces_nothing() {
    let deeds = [(&[][..], Intent::Put, "-", "A"), (&[1], Intent::Join, "A", "B")];
    judge(Grain::Whole, &deeds, "A|B", &[("B", Fault::Lost), ("A", Fault::Lost)]);
}

#[test]
fn a_reverted_write_holds_nothing_and_replaces_nothing() {
    let revert = Intent::Revert(commit(2));
    let deeds = [(&[][..], Intent::Put, "-", "A"), (&[1], Intent::Put, "A", "B"), (&[1, 2], revert, "B", "")];
    judge(Grain::Whole, &deeds, "A", &[("B", Fault::Lost), ("A|B", Fault::FalseConflict)]);
}

#[test]
fn fields_are_judged_apart() {
    let deeds = [
        (&[][..], Intent::Put, "-", "Axp"),
        (&[1], Intent::Put, "Axp", "Bxp"),
        (&[1], Intent::Put, "Axp", "Ayp"),
    ];
    let wrong = [("Bxp", Fault::Lost), ("Byq", Fault::Lost), ("Ayp|Bxp", Fault::FalseConflict)];
    judge(Grain::Fields, &deeds, "Byp", &wrong);
    judge(Grain::Whole, &deeds, "Ayp|Bxp", &[("Byp", Fault::Lost)]);
}

/// Commit 3 puts 2 back, and is written off when 6 replaces 2. Only 4 had seen it, and 5 reverts that.
#[test]
fn a_reverted_write_does_not_excuse_losing_a_put_back() {
    let deeds = [
        (&[][..], &[][..], Intent::Put, "-", "A"),
        (&[1], &[], Intent::Put, "A", "B"),
        (&[1], &[2], Intent::Put, "B", "A"),
        (&[1, 2, 3], &[], Intent::Put, "A", "C"),
        (&[1, 2, 3, 4], &[], Intent::Revert(commit(4)), "C", ""),
        (&[1, 2, 4, 5], &[], Intent::Put, "B", "D"),
    ];
    let mut oracle = Oracle::default();
    for (number, (merged, pending, intent, shown, written)) in (1..).zip(deeds) {
        let [merged, pending] = [merged, pending].map(|all| all.iter().copied().map(commit).collect());
        let sight = &Sight { merged, pending };
        let deed = Deed { key: "k".into(), intent, shown: sides(shown), written: sides(written) };
        oracle.record(
            Occasion { commit: commit(number), author: "v1", sight, grain: Grain::Whole },
            deed,
            None,
        );
    }
    let all = (1..=6).map(commit).collect();
    let verdict = |found| oracle.judge_mainline(&all, b"k", &sides(found)).map_err(|it| it.fault);
    assert_eq!([verdict("A|D"), verdict("D")], [Ok(()), Err(Fault::Lost)]);
}

/// The commits that it had merged and those that were pending, how it merges, its intent, and what it was shown and wrote.
type Mixed<'a> = (&'a [u8], &'a [u8], Grain, Intent, &'a str, &'a str);

/// Commits 1, 2 and so on. The last was made on a mainline that `held` that.
#[track_caller]
fn refuses_a_side(deeds: &[Mixed], held: &str, right: &str, wrong: &str) {
    let (mut oracle, mut all) = (Oracle::default(), Commits::new());
    for (number, (merged, pending, grain, intent, shown, written)) in (1..).zip(deeds) {
        let [merged, pending] = [merged, pending].map(|all| all.iter().copied().map(commit).collect());
        let occasion = Occasion {
            commit: commit(number),
            author: "v1",
            sight: &Sight { merged, pending },
            grain: *grain,
        };
        let deed =
            Deed { key: "k".into(), intent: intent.clone(), shown: sides(shown), written: sides(written) };
        oracle.record(occasion, deed, (usize::from(number) == deeds.len()).then(|| sides(held)).as_ref());
        all.insert(commit(number));
    }
    let verdict = |found| oracle.judge_mainline(&all, b"k", &sides(found)).map_err(|it| it.fault);
    assert_eq!([verdict(right), verdict(wrong)], [Ok(()), Err(Fault::FalseConflict)]);
}

#[test]
fn a_whole_record_keeps_no_replaced_field_in_a_dispute_with_an_edit_of_fields() {
    let deeds: [Mixed; 4] = [
        (&[], &[], Grain::Whole, Intent::Put, "-", "Axp"),
        (&[1], &[], Grain::Whole, Intent::Put, "Axp", "Byp"),
        (&[1, 2], &[], Grain::Fields, Intent::Put, "Byp", "Bzp"),
        (&[1], &[], Grain::Fields, Intent::Put, "Axp", "Cwp"),
    ];
    refuses_a_side(&deeds, "Axp", "Bzp|Cwp", "Byp|Bzp|Cwp");
}

#[test]
fn an_edit_of_a_guess_does_not_write_a_field_that_was_guessed_rightly() {
    let deeds: [Mixed; 5] = [
        (&[], &[], Grain::Whole, Intent::Put, "-", "Axp"),
        (&[1], &[], Grain::Whole, Intent::Put, "Axp", "Ayp"),
        (&[1], &[], Grain::Fields, Intent::Put, "Axp", "Axq"),
        (&[1, 2], &[], Grain::Fields, Intent::Revert(commit(2)), "Ayp", ""),
        (&[1, 2], &[4], Grain::Fields, Intent::Put, "Axp", "Bxp"),
    ];
    refuses_a_side(&deeds, "Ayp", "Bxq", "Bxp|Bxq");
}

/// Commit 3 makes the record again, and 6 reverts that. Commit 5 rests on it only by way of 4.
#[test]
fn a_reverted_creation_stays_just_while_a_depot_can_tell_that_an_edit_rests_on_it() {
    let deeds = [
        (&[][..], Intent::Put, "-", "Cxp"),
        (&[1], Intent::Put, "Cxp", "-"),
        (&[1, 2], Intent::Put, "-", "Axp"),
        (&[1, 2, 3], Intent::Put, "Axp", "Ayp"),
        (&[1, 2, 3, 4], Intent::Put, "Ayp", "Azp"),
        (&[1, 2, 3], Intent::Revert(commit(3)), "Axp", ""),
        (&[1, 2, 3, 6], Intent::Revert(commit(2)), "-", ""),
    ];
    let mut oracle = Oracle::default();
    for (number, (saw, intent, shown, written)) in (1..).zip(deeds) {
        let sight = &Sight { merged: saw.iter().copied().map(commit).collect(), ..Sight::default() };
        let deed = Deed { key: "k".into(), intent, shown: sides(shown), written: sides(written) };
        let occasion = Occasion { commit: commit(number), author: "v1", sight, grain: Grain::Fields };
        oracle.record(occasion, deed, None);
    }
    for (written_off, right) in [(None, "Azp"), (Some(4), "Czp")] {
        let held = (1..=7).filter(|&it| Some(it) != written_off).map(commit).collect();
        let passes = |found: &&str| oracle.judge_mainline(&held, b"k", &sides(found)).is_ok();
        let ends = ["Azp", "Czp", "Axp", "Cxp", "Ayp", "Cyp", "-"];
        assert_eq!(Vec::from_iter(ends.into_iter().filter(passes)), [right]);
    }
}

/// Commit 2 is a copy's, and writes `B` over `A`. The original's commit, 3, has no write.
#[test]
fn a_copys_write_replaces_until_the_commit_that_disowns_it_is_merged() {
    let mut copy = Stint::default();
    copy.save(b"k", &sides("A"), &sides("A"), &sides("B"));
    let (mut returned, mut undone) = (copy.clone(), Stint::default());
    returned.save(b"k", &sides("A"), &sides("B"), &sides("A"));
    undone.tell([commit(2)], Merge::Undone);
    for original in [returned, undone] {
        let mut oracle = Oracle::default();
        let first = Sight { merged: [commit(1)].into(), ..Sight::default() };
        for (number, sight, shown, written) in [(1, &Sight::default(), "-", "A"), (2, &first, "A", "B")] {
            let deed =
                Deed { key: "k".into(), intent: Intent::Put, shown: sides(shown), written: sides(written) };
            oracle.record(
                Occasion { commit: commit(number), author: "v1", sight, grain: Grain::Whole },
                deed,
                None,
            );
        }
        oracle.record_stint(commit(2), copy.clone(), &first);
        oracle.record_stint(commit(3), original, &first);
        for (merged, right) in [(2, "B"), (3, "A|B")] {
            let held = (1..=merged).map(commit).collect();
            let passes = |found: &&str| oracle.judge_mainline(&held, b"k", &sides(found)).is_ok();
            assert_eq!(Vec::from_iter(["A", "B", "A|B"].into_iter().filter(passes)), [right]);
        }
    }
}
