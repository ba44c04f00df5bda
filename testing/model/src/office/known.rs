//! Histories that went wrong when an import guessed a file's export from its name and its cells.

use larchdb::files::Format;

use super::desk::Lot;
use super::errand::{Answer, Edit, Errand, LOTS, Manner};
use super::play_errands;

const ONE: &[Lot] = &["a0"];
const TWELVE: &[Lot] = LOTS.split_at(12).0;

fn export(at: usize, desk: usize, prefix: &'static str, name: &'static str) -> Errand {
    Errand::Export { at, desk, prefix, name }
}

fn dump(format: Format, times: usize) -> Errand {
    Errand::Dump { at: 0, format, name: "dump", times }
}

fn set(lots: &'static [Lot], value: Option<char>, is_listed: bool) -> Errand {
    Errand::Set { at: 0, lots, field: 0, value, is_listed }
}

fn typed(desk: usize, lots: &'static [Lot], field: usize, value: char) -> Errand {
    Errand::Edit { desk, edit: Edit::Type { lots, field, value } }
}

/// On the depot.
fn import(desk: usize, replaces: bool, answer: Answer) -> Errand {
    Errand::Import { at: Some(0), desk, replaces, answer, manner: Manner::Plain }
}

/// The first desk's file goes to a van, after that van's own `work`.
fn on_a_van(lots: &'static [Lot], work: Vec<Errand>, answer: Answer) -> Vec<Errand> {
    let edit = Errand::Set { at: 1, lots, field: 0, value: Some('B'), is_listed: false };
    let import = Errand::Import { at: Some(1), desk: 0, replaces: true, answer, manner: Manner::Committed };
    [vec![edit], work, vec![import]].concat()
}

/// Starts with an export of everything to the first desk, and answers a refusal in each way.
#[track_caller]
fn passes(history: impl Fn(Answer) -> Vec<Errand>) {
    for answer in [Answer::GiveUp, Answer::KeepNewer, Answer::KeepMine, Answer::Overwrite] {
        let errands = [vec![export(0, 0, "", "work.csv")], history(answer)].concat();
        if let Err(violation) = play_errands(&errands) {
            panic!("{violation}");
        }
    }
}

#[test]
fn a_second_copy_undoes_nothing() {
    let copy = || Errand::Copy { from: 0, to: 1, name: "work.csv" };
    passes(|it| vec![copy(), typed(0, ONE, 0, 'B'), import(0, false, it), import(1, false, it)]);
}

#[test]
fn one_districts_import_does_not_spoil_anothers_file() {
    passes(|it| {
        let both =
            |desks: [usize; 2]| vec![export(0, desks[0], "a", "a.csv"), export(0, desks[1], "b", "b.csv")];
        let between = vec![typed(1, ONE, 0, 'B'), import(1, false, it), set(&["b0"], Some('C'), false)];
        [
            vec![set(&["b1"], Some('B'), false)],
            both([1, 2]),
            between,
            both([3, 3]),
            vec![import(2, false, it)],
        ]
        .concat()
    });
}

#[test]
fn advice_undoes_no_more_than_it_names() {
    passes(|_| {
        let renamed = Errand::Copy { from: 1, to: 1, name: "saved.csv" };
        let newer =
            vec![set(ONE, Some('B'), false), export(0, 1, "", "newer.csv"), set(&["b0"], Some('B'), false)];
        [newer, vec![typed(1, ONE, 0, 'A'), renamed, import(1, false, Answer::Overwrite)]].concat()
    });
}

#[test]
fn an_export_outlasts_many_later_ones() {
    passes(|it| {
        let later = (0..65).map(|_| export(0, 1, "", "other.csv"));
        let work = |n: usize| set(&LOTS[n % 13..][..1], Some(char::from(b'B' + (n / 13) as u8)), false);
        let later = later.enumerate().flat_map(|(n, export)| [work(n), export]);
        [set(&["a9"], Some('B'), false)].into_iter().chain(later).chain([import(0, true, it)]).collect()
    });
}

#[test]
fn many_corrections_back_all_arrive() {
    passes(|it| {
        vec![
            set(TWELVE, Some('B'), false),
            export(0, 1, "", "fix.csv"),
            typed(1, TWELVE, 0, 'A'),
            import(1, false, it),
        ]
    });
}

#[test]
fn a_dump_does_not_spoil_a_list_of_edits() {
    passes(|_| vec![dump(Format::JsonLines, 1), set(ONE, Some('C'), false), set(TWELVE, Some('A'), true)]);
}

#[test]
fn a_renamed_file_takes_an_edit_back() {
    passes(|it| {
        let renamed = Errand::Copy { from: 0, to: 0, name: "saved.csv" };
        let taken_back = Errand::Edit { desk: 0, edit: Edit::TakeBack { lots: ONE } };
        vec![typed(0, TWELVE, 0, 'B'), import(0, false, it), taken_back, renamed, import(0, false, it)]
    });
}

#[test]
fn a_remade_branch_takes_the_edits() {
    let import = |answer| Errand::Import {
        at: None,
        desk: 0,
        replaces: false,
        answer,
        manner: Manner::OnRemadeBranch,
    };
    passes(|it| vec![typed(0, ONE, 0, 'B'), import(it)]);
}

#[test]
fn a_row_outside_the_range_overwrites_nothing() {
    passes(|it| vec![export(0, 1, "b", "b.csv"), typed(1, ONE, 0, 'B'), import(1, false, it)]);
}

#[test]
fn a_later_dump_hides_no_clash() {
    passes(|it| {
        let edits = vec![typed(0, ONE, 0, 'B'), typed(0, ONE, 1, 'B'), import(0, false, it)];
        [vec![set(ONE, None, false), dump(Format::Csv, 1)], edits].concat()
    });
}

#[test]
fn replacing_deletes_nothing_that_was_not_shown() {
    passes(|it| on_a_van(&["c9"], Vec::new(), it));
}

#[test]
fn an_export_with_most_rows_edited_keeps_its_other_columns() {
    let dropped = || Errand::Edit { desk: 0, edit: Edit::DropColumn { field: 1 } };
    passes(|it| vec![dropped(), typed(0, TWELVE, 0, 'B'), import(0, true, it)]);
}

#[test]
fn importing_again_undoes_no_correction() {
    let import =
        |answer| Errand::Import { at: None, desk: 0, replaces: true, answer, manner: Manner::Committed };
    let deleted = || Errand::Set { at: 1, lots: &["b9"], field: 0, value: None, is_listed: false };
    passes(|it| {
        vec![export(1, 0, "a", "work.csv"), typed(0, &["b9"], 0, 'B'), import(it), deleted(), import(it)]
    });
}

#[test]
fn two_replicas_may_use_one_name() {
    passes(|it| on_a_van(TWELVE, vec![export(1, 1, "", "work.csv")], it));
}

/// The model's own fault: it took an import that had changed nothing for a second value of the cell.
#[test]
fn a_take_back_that_looked_unedited_does_not_make_a_repeat_new() {
    passes(|answer| {
        let on_a_van =
            Errand::Import { at: Some(1), desk: 0, replaces: false, answer, manner: Manner::Plain };
        let taken_back = Errand::Edit { desk: 0, edit: Edit::TakeBack { lots: ONE } };
        let copy = Errand::Copy { from: 0, to: 1, name: "work.csv" };
        let first = vec![typed(0, ONE, 0, 'B'), on_a_van, taken_back, import(0, false, answer)];
        let second = vec![typed(0, ONE, 0, 'C'), copy, import(1, false, answer), set(ONE, Some('B'), false)];
        [first, second, vec![import(0, false, answer)]].concat()
    });
}

/// The model's own fault: it took the removal for saved on a depot that had never had the lot.
#[test]
fn a_removal_that_one_machine_could_not_see_counts_on_the_next() {
    passes(|answer| {
        let on =
            |at| Errand::Import { at: Some(at), desk: 0, replaces: true, answer, manner: Manner::Committed };
        let added = Errand::Set { at: 1, lots: &["b9"], field: 0, value: Some('B'), is_listed: false };
        let removed = Errand::Edit { desk: 0, edit: Edit::Remove { lot: "b9" } };
        vec![
            added,
            export(1, 0, "", "work.csv"),
            typed(0, &["c9"], 0, 'A'),
            removed,
            on(0),
            Errand::Sync { van: 1 },
            on(1),
        ]
    });
}
