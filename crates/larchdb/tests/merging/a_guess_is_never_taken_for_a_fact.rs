//! A van can only guess what withdrawing a merged write leaves. No save is lost to that guess, and a depot makes none.
#![allow(clippy::unwrap_used)]

use crate::http_support;
use crate::story;
use crate::support;

use itertools::Itertools;
use larchdb::files::{ExportOptions, Format, IfStale, ImportOptions, ReadOptions, read};
use larchdb::{Edit, ErrorKind, KeyRange, Role, State};
use story::{KEY, Story};
use support::{home, main_of};

/// Two crews wrote `B`, so `B` stays though `v1` has withdrawn its own. The van guesses `A`.
const WRONG_GUESS: &str = "v1 put B as mine; v2 put B; v2 sync; v1 sync; v1 revert mine; v1 shows A";
const RIGHT_GUESS: &str = "v1 put B as mine; v1 sync; v1 revert mine; v1 shows A";

fn text(state: &State) -> &str {
    str::from_utf8(state.value().unwrap()).unwrap()
}

#[test]
fn a_save_over_an_earlier_put_back_is_no_put_back() {
    Story::whole("v2 put B; v2 sync; v1 put B; v1 send; v1 put A; v1 put C; v1 get; v1 put A").ends_as("A|B");
}

#[test]
fn a_resolution_is_provisional_once_mainline_has_other_work() {
    let fleet = support::Fleet::with_keys(1);
    let van = fleet.van("van");
    home(&fleet.depot).put(KEY, "A").unwrap();
    fleet.depot.integrate().unwrap();
    home(&van).put(KEY, "B").unwrap();
    fleet.sync(&van);
    fleet.depot.integrate().unwrap();
    let trial = van.create_branch("trial", "main").unwrap();
    trial.resolving().put(KEY, "C").unwrap();
    assert!(!trial.snapshot().unwrap().is_provisional(KEY).unwrap());
    for key in ["another", KEY] {
        home(&fleet.depot).resolving().put(key, "A").unwrap();
        fleet.depot.integrate().unwrap();
        fleet.sync(&van);
        let shown = trial.merge("main").unwrap();
        assert!(shown.is_provisional(KEY).unwrap());
        assert_eq!(shown.guesses().unwrap().keys(KeyRange::ALL).count(), 1);
    }
    home(&van).merge("trial").unwrap();
    fleet.sync(&van);
    let shown = home(&van).snapshot().unwrap();
    assert!(shown.state(KEY).unwrap().is_conflict() && !shown.is_provisional(KEY).unwrap());
}

/// The van's `B` is written off, and turns up after another crew has saved `B` and changed it to `A`. Only that crew's
/// first commit, which the van cannot read, says whether it had replaced the van's.
#[test]
fn after_a_write_off_a_van_cannot_tell_whether_its_write_was_replaced_and_marks_the_key() {
    let sides = |version: &larchdb::Snapshot| {
        support::states(version)[KEY.as_bytes()].iter().flatten().cloned().collect_vec()
    };
    for (is_replaced, end) in [(true, &["A"][..]), (false, &["A", "B"])] {
        let fleet = support::Fleet::with_keys(1);
        let (second, van) = (fleet.join("depot-2", Role::Depot), fleet.van("van"));
        let early = fleet.van("early");
        home(&van).put(KEY, "B").unwrap();
        if is_replaced {
            home(&fleet.depot).put(KEY, "C").unwrap();
        }
        fleet.sync(&van);
        let (late, served) = (fleet.van("late"), support::serve(&second, &[]));
        home(&late).resolving().put(if is_replaced { KEY } else { "another" }, "B").unwrap();
        late.sync(&served.address).unwrap();
        second.write_off(&second.status().unwrap().waiting[0].needs).unwrap();
        let rival = if is_replaced { late } else { early };
        rival.sync(&served.address).unwrap();
        if !is_replaced {
            home(&rival).put(KEY, "B").unwrap();
            rival.sync(&served.address).unwrap();
        }
        van.sync(&served.address).unwrap();
        home(&rival).resolving().put(KEY, "A").unwrap();
        let mut bundle = Vec::new();
        rival.write_bundle(&larchdb::bundle::Scope::Commits, &mut bundle).unwrap();
        van.apply_bundle(&bundle[..]).unwrap();
        let shown = home(&van).merge(rival.default_branch()).unwrap();
        assert_eq!((sides(&shown), shown.is_provisional(KEY).unwrap()), (vec!["A".into()], true));

        van.sync(&served.address).unwrap();
        let settled = home(&van).snapshot().unwrap();
        assert!(!settled.is_provisional(KEY).unwrap() && settled.root() == main_of(&second).root());
        assert_eq!(sides(&settled), end);
    }
}

#[test]
fn an_edit_is_a_guess_if_the_value_that_it_replaced_has_been_disputed_and_kept() {
    let fleet = support::Fleet::with_keys(1);
    let office = home(&fleet.depot);
    let rival = fleet.van("rival");
    office.put(KEY, "A").unwrap();
    fleet.depot.integrate().unwrap();
    let van = fleet.van("van");
    let trial = van.create_branch("trial", "main").unwrap();
    trial.save([Edit::put(KEY, "C"), Edit::put("another", "C")]).unwrap();
    home(&rival).put(KEY, "B").unwrap();
    fleet.sync(&rival);
    fleet.depot.integrate().unwrap();
    office.resolving().put(KEY, "A").unwrap();
    fleet.sync(&van);
    let guesses = trial.merge("main").unwrap().guesses().unwrap();
    assert_eq!(guesses.keys(KeyRange::ALL).map(Result::unwrap).collect_vec(), ["another", KEY]);
    home(&van).merge("trial").unwrap();
    fleet.sync(&van);
    let shown = home(&van).snapshot().unwrap();
    assert!(shown.state(KEY).unwrap().is_conflict() && !shown.is_provisional(KEY).unwrap());
}

#[test]
fn or_if_it_has_been_changed_and_saved_again() {
    let fleet = support::Fleet::with_keys(1);
    let van = fleet.van("van");
    let save = |value| home(&fleet.depot).put(KEY, value).and_then(|_| fleet.depot.integrate()).unwrap();
    save("A");
    fleet.sync(&van);
    let trial = van.create_branch("trial", "main").unwrap();
    trial.put(KEY, "C").unwrap();
    save("B");
    save("A");
    fleet.sync(&van);
    assert!(trial.merge("main").unwrap().is_provisional(KEY).unwrap(), "the side is hidden");
}

#[test]
fn only_unmerged_keys_are_marked_and_the_mark_changes_no_save() {
    let fleet = support::Fleet::with_keys(20);
    let van = fleet.van("van");
    let trial = van.create_branch("trial", "main").unwrap();
    trial.put(support::key(15), "C").unwrap();
    home(&fleet.depot).put(support::key(16), "B").unwrap();
    fleet.sync(&van);
    let shown = trial.merge("main").unwrap();
    let guesses = shown.guesses().unwrap();
    assert_eq!((0..20).filter(|&at| guesses.contains(support::key(at)).unwrap()).collect_vec(), [15]);
    assert_eq!(trial.put(support::key(15), "C").unwrap().origin().commits, shown.origin().commits);
    home(&van).merge("trial").unwrap();
    fleet.sync(&van);
    let merged = home(&van).snapshot().unwrap();
    assert!(merged.guesses().unwrap().is_empty() && merged.conflict_count() == 0);
}

#[test]
fn the_pieces_of_rival_splits_are_guesses_while_the_choice_between_them_is() {
    let fleet = support::Fleet::with_keys(1);
    let office = home(&fleet.depot);
    office.put("7", "orchard").unwrap();
    let van = fleet.van("van");
    office.supersede(["7"], [("7A", "north"), ("7B", "south")]).unwrap();
    home(&van).supersede(["7"], [("7X", "east"), ("7Y", "west")]).unwrap();
    fleet.sync(&van);
    fleet.depot.integrate().unwrap();
    let trial = van.create_branch("trial", "main").unwrap();
    for (branch, author) in [(&trial, van.name()), (&office, fleet.depot.name())] {
        branch.resolve(KeyRange::ALL, &larchdb::Choice::Author(author.into())).unwrap();
    }
    fleet.sync(&van);
    let shown = trial.merge("main").unwrap();
    assert_eq!(["7A", "7B", "7X", "7Y"].map(|piece| shown.is_provisional(piece).unwrap()), [true; 4]);
    home(&van).merge("trial").unwrap();
    fleet.sync(&van);
    assert!(home(&van).snapshot().unwrap().guesses().unwrap().is_empty());
}

#[test]
fn a_save_of_the_guessed_value_arrives() {
    for saves in ["v1 put A", "v1 put X; v1 put A", "v1 put A; v1 put A"] {
        Story::whole(&format!("{WRONG_GUESS}; {saves}; v1 shows A")).ends_as("A|B");
        Story::whole(&format!("{RIGHT_GUESS}; {saves}; v1 shows A")).ends_as("A");
    }
}

#[test]
fn undo_takes_back_a_save_that_only_repeated_a_guess() {
    let story = Story::whole(WRONG_GUESS);
    let crew = home(&story.replica("v1"));
    crew.put("earlier", "kept").unwrap();
    crew.put(KEY, "A").unwrap();
    assert!(crew.undo().unwrap().get("earlier").unwrap().is_some());
    story.ends_as("B");
}

#[test]
fn so_does_a_deletion_of_a_key_that_is_guessed_to_be_absent() {
    let deleted = "d put -; v1 sync; v2 sync; v1 put B as mine; v2 put B; v2 sync; v1 sync; v1 revert mine";
    Story::whole(&format!("{deleted}; v1 shows -; v1 put -")).ends_as("-|B");
}

#[test]
fn whichever_way_it_is_saved() {
    let ways: [fn(&larchdb::Branch); 5] = [
        |branch| drop(branch.put(KEY, "X").and_then(|_| branch.put(KEY, "A")).unwrap()),
        |branch| drop(branch.save([Edit::put("j", "1"), Edit::put(KEY, "A")]).unwrap()),
        |branch| drop(branch.import([Ok(Edit::put(KEY, "A"))]).unwrap()),
        |branch| drop(branch.replace([Ok(Edit::put(KEY, "A"))]).unwrap()),
        |branch| {
            let saved = branch.transaction(|entries| {
                entries.put(KEY, "A");
                Ok::<_, larchdb::Error>(())
            });
            saved.unwrap().log().unwrap().for_each(|entry| drop(entry.unwrap()));
        },
    ];
    for save in ways {
        let story = Story::whole(WRONG_GUESS);
        save(&home(&story.replica("v1")));
        story.ends_as("A|B");
    }
}

#[test]
fn saving_it_again_makes_no_more_commits() {
    let story = Story::whole(WRONG_GUESS);
    let branch = home(&story.replica("v1"));
    assert_eq!(branch.put(KEY, "A").unwrap().origin(), branch.put(KEY, "A").unwrap().origin());
}

#[test]
fn a_pick_brings_back_a_side_that_the_van_still_shows() {
    let disputed = "v1 put Az as mine; v2 put By; v3 put Cx; v2 sync; v3 sync; v1 sync";
    Story::by_field(&format!("{disputed}; v1 revert mine; v1 pick mine")).ends_as("Az|By|Cy");
}

/// The deletion has replaced `v1`'s own `B`, so a depot makes the other side `Ay`. The van cannot tell.
#[test]
fn a_row_that_repeats_a_side_which_only_the_van_has_worked_out_arrives() {
    let import = |story: &Story| {
        let (van, row) = (story.replica("v1"), r#"{"key":"k","value":"{\"owner\":\"B\",\"use\":\"y\"}"}"#);
        let file = read(row.as_bytes(), &ReadOptions::default(), van.dir()).unwrap();
        home(&van).import_with(file, &ImportOptions::default(), || Ok(())).unwrap().saved.origin()
    };
    let wrong = "v2 put Ay; v2 sync; v1 put Bx as b; v1 send; v1 put -; v1 get; d revert b; v1 shows -|By";
    let right = "v2 put By; v2 sync; v1 put -; v1 get; v1 shows -|By";
    Story::by_field(wrong).ends_as("-|Ay");
    for (steps, end) in [(wrong, "-|Ay|By"), (right, "-|By")] {
        let mut story = Story::by_field(steps);
        assert_eq!(import(&story), import(&story));
        story.then("v1 shows -|By").ends_as(end);
    }
}

#[test]
fn an_untouched_export_of_such_a_side_claims_nothing_even_if_it_overwrites() {
    let mut story = Story::by_field("v2 put Cx as theirs; v2 sync; v1 put Bx; v1 get; v1 shows Bx|Cx");
    let (van, mut rows) = (story.replica("v1"), Vec::new());
    let options = ExportOptions { format: Format::JsonLines, range: KeyRange::ALL, name: None };
    van.export(van.default_branch(), &options, &mut rows, drop).unwrap();
    let before = home(&van).snapshot().unwrap().origin();
    let file = read(std::io::Cursor::new(rows), &ReadOptions::default(), van.dir()).unwrap();
    let options = ImportOptions { if_stale: IfStale::Overwrite, ..ImportOptions::default() };
    assert_eq!(home(&van).import_with(file, &options, || Ok(())).unwrap().saved.origin(), before);
    story.then("v1 sync; d revert theirs").ends_as("Bx");
}

#[test]
fn a_commit_is_reverted_only_once() {
    for (first, second) in [("v1", "v1"), ("v1", "d"), ("d", "d"), ("d", "v1")] {
        let picked =
            format!("v1 put B as mine; v1 sync; {first} revert mine; v1 sync; v1 pick mine; v1 sync");
        let story = Story::whole(&picked);
        let refusal = home(&story.replica(second)).revert(&story.commits["mine"]).unwrap_err();
        assert!(refusal.to_string().contains("taken back already"), "{refusal}");
        story.ends_as("B");
    }
}

#[test]
fn a_commit_that_was_never_on_the_branch_is_not_reverted() {
    let story = Story::whole("v1 sync; v2 put -; v2 sync");
    let van = story.replica("v1");
    let trial = van.create_branch("trial", van.default_branch()).unwrap();
    trial.delete(KEY).unwrap();
    let stranger = trial.commit("").unwrap().unwrap();
    story.fleet.sync(&van);
    assert_eq!(home(&van).revert(&stranger.short()).unwrap_err().kind(), ErrorKind::Invalid);
    story.ends_as("-");
}

#[test]
fn a_record_that_its_crew_made_edited_and_deleted_stays_deleted() {
    let sent = "d put -; v1 sync; v1 put Ax; v1 put Bx; v1 send";
    Story::by_field(&format!("{sent}; v1 put -; v1 get; v1 shows -")).ends_as("-");
}

#[test]
fn a_van_says_what_is_provisional_until_a_depot_has_merged_it() {
    let story = Story::whole(WRONG_GUESS);
    let van = story.replica("v1");
    let version = home(&van).put("j", "1").unwrap();
    assert_eq!(Vec::from_iter(version.guesses().unwrap().keys(KeyRange::ALL).map(Result::unwrap)), [KEY]);
    assert_eq!([KEY, "j"].map(|key| version.is_provisional(key).unwrap()), [true, false]);
    let revert = version.history(KEY).unwrap().writes.remove(0);
    assert!(revert.is_provisional);
    assert!(van.show(&revert.entry.id.short()).unwrap().is_provisional(KEY).unwrap());

    story.ends_as("B");
    assert!(!home(&van).snapshot().unwrap().is_provisional(KEY).unwrap());
    assert!(van.snapshot(&revert.entry.id.short()).unwrap().is_provisional(KEY).unwrap());
}

#[test]
fn a_depot_tells_what_a_revert_really_left() {
    for author in ["d", "v1"] {
        let written = format!("{author} put B as first; {author} put C as second; v1 sync");
        let story =
            Story::whole(&format!("{written}; {author} revert first; v1 sync; {author} revert second"));
        story.ends_as("A");
        let depot = &story.fleet.depot;
        let newest = main_of(depot).history(KEY).unwrap().writes.remove(0);
        assert_eq!(
            (text(&newest.update.old), text(&newest.update.new), newest.is_provisional),
            ("C", "A", false)
        );
        let (id, commit) = (newest.entry.id.short(), depot.show(&newest.entry.id.short()).unwrap());
        assert_eq!(
            Vec::from_iter(commit.updates(KeyRange::ALL).unwrap().map(Result::unwrap)),
            [newest.update]
        );
        assert!(!commit.is_provisional(KEY).unwrap());
        assert_eq!(depot.snapshot(&id).unwrap().get(KEY).unwrap().unwrap(), "A");
    }
}

#[test]
fn depots_that_merged_in_different_orders_tell_one_history() {
    let story = Story::whole("v1 put B as first; v1 sync; v2 sync; v2 put C as second; v2 sync; v1 sync");
    let depots = [story.fleet.depot.clone(), story.fleet.join("depot-2", Role::Depot)];
    for (depot, commit) in depots.iter().zip(["first", "second"]) {
        home(depot).revert(&story.commits[commit]).unwrap();
    }
    story.fleet.sync(&depots[1]);
    for depot in &depots {
        depot.integrate().unwrap();
        let reverts = main_of(depot).history(KEY).unwrap().writes.into_iter().take(2).collect_vec();
        let lines = reverts.iter().map(|it| (text(&it.update.new), it.is_provisional)).collect_vec();
        // After its own revert alone, neither mainline had `A`.
        assert_eq!(lines, [("A", false), ("A", true)]);
        for write in reverts {
            let shown = depot.show(&write.entry.id.short()).unwrap();
            let changes: Vec<_> = shown.changes(KeyRange::ALL).unwrap().try_collect().unwrap();
            assert_eq!(changes, [(write.update, write.is_provisional)]);
        }
    }
}

#[test]
fn a_depots_own_branch_never_shows_a_guess() {
    let story = Story::whole("v1 put B as mine; v2 put B; v2 sync; v1 sync");
    let reverted =
        story.fleet.depot.create_branch("trial", "main").unwrap().revert(&story.commits["mine"]).unwrap();
    assert_eq!(reverted.get(KEY).unwrap().unwrap(), "B");
    assert!(!reverted.is_provisional(KEY).unwrap());
}

#[test]
fn undo_takes_back_the_guessed_value_with_the_rest_of_its_save() {
    for before_undo in ["", "commit"] {
        let story = Story::whole(WRONG_GUESS);
        let branch = home(&story.replica("v1"));
        branch.put("earlier", "0").unwrap();
        branch.save([Edit::put("other", "1"), Edit::put(KEY, "A")]).unwrap();
        if before_undo == "commit" {
            branch.commit("").unwrap();
        }
        assert_eq!(branch.undo().unwrap().get("other").unwrap(), None);
        branch.put("later", "2").unwrap();
        assert_eq!(branch.undo().unwrap().get("later").unwrap(), None);
        assert_eq!(branch.undo().unwrap().get("earlier").unwrap(), None);
        story.ends_as("B");
    }
}

#[test]
fn an_export_says_that_it_has_a_guess() {
    let story = Story::whole(WRONG_GUESS);
    let notes = |range| {
        let (van, options) =
            (story.replica("v1"), ExportOptions { format: Format::JsonLines, range, name: None });
        van.export(van.default_branch(), &options, std::io::sink(), drop).unwrap().notes
    };
    assert!(notes(KeyRange::ALL).concat().contains("\"k\", and perhaps others, is provisional"));
    assert!(notes(KeyRange::prefix(b"j")).is_empty());
}

#[test]
fn so_do_a_diff_and_a_watch_over_http() {
    let story = Story::whole(WRONG_GUESS);
    story.replica("v1").tag("before", "main").unwrap();
    let served = http_support::Served::of(story.replica("v1"), tempfile::tempdir().unwrap());
    for request in ["GET /v1/diff", "GET /v1/watch?since=before"] {
        let row = served.client.stream(request).next().unwrap().unwrap();
        assert_eq!((&row["key"], &row["provisional"]), (&KEY.into(), &true.into()), "{request}");
    }
}

/// Each key of the watch's next move, with its old and new values and whether it is provisional.
fn next_move(watch: &mut larchdb::Watch) -> Vec<String> {
    let Some(changed) = watch.poll().unwrap() else { return Vec::new() };
    let line = |(it, is_guess): (larchdb::Update, bool)| {
        format!("{} {}>{} {is_guess}", it.key.escape_ascii(), text(&it.old), text(&it.new))
    };
    changed.updates(KeyRange::ALL).unwrap().map_ok(line).try_collect().unwrap()
}

#[test]
fn a_watch_says_when_a_guess_is_confirmed_or_corrected() {
    for (steps, end) in [(RIGHT_GUESS, "A"), (WRONG_GUESS, "B")] {
        let mut story = Story::whole(steps);
        let van = story.replica("v1");
        let resume = |cursor: &str| van.watch_since(van.default_branch(), cursor).unwrap();
        let mut live = van.watch(van.default_branch()).unwrap();
        let cursor = live.position().watch_cursor();
        assert!(next_move(&mut resume(&cursor)).is_empty());
        story.then("v1 sync");
        for watch in [&mut live, &mut resume(&cursor)] {
            assert_eq!(next_move(watch), [format!("{KEY} A>{end} false")]);
            assert!(next_move(&mut resume(&watch.position().watch_cursor())).is_empty());
        }
        let served = http_support::Served::of(van.clone(), tempfile::tempdir().unwrap());
        let row = served.client.stream(&format!("GET /v1/watch?since={cursor}")).next().unwrap().unwrap();
        assert_eq!((&row["key"], &row["new"], row.get("provisional")), (&KEY.into(), &end.into(), None));
    }
}

#[test]
fn and_when_a_key_becomes_one_with_the_value_that_it_had() {
    let mut story = Story::whole("v1 sync");
    let van = story.replica("v1");
    let cursor = van.snapshot(van.default_branch()).unwrap().watch_cursor();
    story.then(RIGHT_GUESS);
    let mut watch = van.watch_since(van.default_branch(), &cursor).unwrap();
    assert_eq!(next_move(&mut watch), [format!("{KEY} A>A true")]);
}

#[test]
fn a_file_that_replaces_all_deletes_a_key_that_is_guessed_to_be_absent() {
    for exported in [None, Some("parcel/"), Some("")] {
        let story = Story::tell(
            false,
            "-",
            "v1 put B as mine; v2 put B; v2 sync; v1 sync; v1 revert mine; v1 shows -",
        );
        if let Some(prefix) = exported {
            let options = ExportOptions {
                format: Format::JsonLines,
                range: KeyRange::prefix(prefix.as_bytes()),
                name: None,
            };
            let van = story.replica("v1");
            van.export(van.default_branch(), &options, std::io::sink(), drop).unwrap();
        }
        let file = read(&br#"{"key":"j","value":"1"}"#[..], &ReadOptions::default(), story.fleet.dir.path())
            .unwrap();
        let options = ImportOptions {
            replace: Some(KeyRange::ALL),
            force: true,
            if_stale: IfStale::Overwrite,
            ..ImportOptions::default()
        };
        home(&story.replica("v1")).import_with(file, &options, || Ok(())).unwrap();
        story.ends_as("-|B");
    }
}

#[test]
fn a_scan_is_modified_when_its_guess_is_confirmed() {
    let mut story = Story::whole(RIGHT_GUESS);
    let served = http_support::Served::of(story.replica("v1"), tempfile::tempdir().unwrap());
    let guessed = served.client.ok("GET /v1/scan");
    served.client.send("GET /v1/scan", &[("If-Match", guessed.header("etag"))], "").is(200);
    story.then("v1 sync");
    let confirmed =
        served.client.send("GET /v1/scan", &[("If-None-Match", guessed.header("etag"))], "").is(200);
    assert!(guessed.text().contains("provisional") && !confirmed.text().contains("provisional"));
    served.client.send("GET /v1/scan", &[("If-None-Match", confirmed.header("etag"))], "").is(304);
}

#[test]
fn a_guess_with_no_row_marks_the_count_and_the_search_of_its_range() {
    let mut story = Story::by_field("v1 sync; v1 put -; d other; v1 get");
    let served = http_support::Served::of(story.replica("v1"), tempfile::tempdir().unwrap());
    let dir = story.replica("v1").dir().display().to_string();
    let marks = |prefix: &str| {
        let get = |route: &str| served.client.ok(&format!("GET /v1/{route}prefix={prefix}"));
        let has_note = |command: &str| {
            let line = format!("-C {dir} {command} --prefix {prefix}");
            crate::cli_support::Scratch::new().exits(0, &line).1.contains("provisional")
        };
        [
            get("count?").json()["provisional"] == true,
            get("scan?").headers.contains_key("larch-provisional"),
            get("find?where=owner%3DA&").headers.contains_key("larch-provisional"),
            has_note("count"),
            has_note("scan"),
            has_note("find --where owner=A"),
        ]
    };
    assert_eq!([marks(KEY), marks("other")], [[true; 6], [false; 6]]);
    story.then("v1 sync");
    assert_eq!(marks(KEY), [false; 6]);
}

#[test]
fn an_import_that_only_repeats_a_guess_says_that_it_saved() {
    let story = Story::whole(WRONG_GUESS);
    let (van, row) = (story.replica("v1"), format!(r#"{{"key":"{KEY}","value":"A"}}"#));
    let file = read(row.as_bytes(), &ReadOptions::default(), van.dir()).unwrap();
    let imported = home(&van).import_with(file, &ImportOptions::default(), || Ok(())).unwrap();
    assert!(imported.counts.restated == 1 && !imported.counts.is_idle());
    assert!(imported.notes.iter().any(|note| note.contains("counts as your own write")));
}

#[test]
fn a_side_that_a_revert_may_have_brought_back_is_provisional() {
    let is_marked = |steps: &str| {
        let story = Story::whole(steps);
        let shown = home(&story.replica("v1")).snapshot().unwrap();
        let count = shown.guesses().unwrap().keys(KeyRange::ALL).count();
        (shown.is_provisional(KEY).unwrap(), count)
    };
    assert_eq!(
        is_marked("d put B as slip; v1 sync; v1 put C; d revert slip; v1 get; v1 shows A|C"),
        (true, 1)
    );
    assert_eq!(is_marked("v1 put C; d put B; v1 get; v1 shows B|C"), (true, 1));
    assert_eq!(is_marked("d put B; v1 sync; v1 put C; v1 get; v1 shows C"), (false, 0));
}

#[test]
fn a_depots_branch_has_just_the_true_sides_with_their_authors() {
    let authors_after = |steps: &str| {
        let mut story = Story::whole("v1 put B as slip; v1 sync");
        let office = story.fleet.depot.create_branch("office", "main").unwrap();
        office.put(KEY, "C").unwrap();
        story.then(steps);
        let merged = office.merge("main").unwrap();
        let conflict = merged.stored_conflict(KEY.as_bytes()).unwrap();
        conflict.map(|it| it.authors().map(<[_]>::len).collect_vec())
    };
    assert_eq!(authors_after("d revert slip"), None);
    assert_eq!(authors_after("v1 put D; v1 sync"), Some(vec![1, 1]));
}

#[test]
fn an_entry_whose_mark_has_changed_is_never_called_unmodified() {
    let mut story = Story::by_field("v1 sync; v1 put Bx");
    let served = http_support::Served::of(story.replica("v1"), tempfile::tempdir().unwrap());
    let entry = format!("GET /v1/entry?key={KEY}");
    let mut known = served.client.ok(&entry);
    for (steps, is_marked) in [("d other; v1 get", true), ("v1 sync", false)] {
        story.then(steps);
        known = served.client.send(&entry, &[("If-None-Match", known.header("etag"))], "").is(200);
        assert_eq!(known.json()["provisional"] == true, is_marked);
        served.client.send(&entry, &[("If-Match", known.header("etag"))], "").is(200);
    }
    served.client.send(&entry, &[("If-None-Match", known.header("etag"))], "").is(304);
}

#[test]
fn a_resumed_watch_stands_at_its_cursor_until_it_has_reported_that_a_mark_has_ended() {
    let mut story = Story::by_field("v1 sync; v1 put Bx; d other; v1 get");
    let van = story.replica("v1");
    let marked = home(&van).snapshot().unwrap().watch_cursor();
    story.then("v1 sync");
    let resume = |cursor: &str| van.watch_since(van.default_branch(), cursor).unwrap();
    let changed = resume(&resume(&marked).position().watch_cursor()).poll().unwrap().unwrap();
    let updates = changed.updates(larchdb::KeyRange::ALL).unwrap().map(Result::unwrap);
    assert_eq!(Vec::from_iter(updates.map(|(it, is_marked)| (it.key, is_marked))), [(KEY.into(), false)]);
}
