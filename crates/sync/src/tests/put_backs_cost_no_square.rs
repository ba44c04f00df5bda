//! A key that keeps returning to its earlier values costs in step with its writes, and not their square.

use larch_records::work;
use larch_store::MemoryDisk;

use super::support::*;
use crate::Edit;

/// The work of the last few commits, and of merging them all, must grow no faster than the number of commits.
fn grows_in_step(merges_fields: bool, value: impl Fn(usize) -> String + Sync) {
    let [few, many] = [100, 1000].map(|commits| {
        let depot = in_memory(&MemoryDisk::new());
        depot.set_merges_fields(merges_fields).unwrap();
        let commit = |number| {
            home(&depot).put("flag", value(number)).unwrap();
            home(&depot).commit("").unwrap();
        };
        commit(0);
        depot.integrate().unwrap();
        (1..commits - 21).for_each(commit);
        let sealing = work::of(|| (commits - 21..commits).for_each(commit));
        let merging = work::of(|| drop(depot.integrate().unwrap()));
        assert_eq!(text(&main_of(&depot), "flag"), Some(value(commits - 1)));
        [sealing, merging]
    });
    // The mean history of the measured commits grows 11 times.
    assert!(few[0] > 0 && many[0] < 20 * few[0] && many[1] <= 20 * few[1], "{few:?} grew to {many:?}");
}

#[test]
fn a_flag_that_is_set_and_cleared() {
    grows_in_step(false, |number| ["idle", "busy"][number % 2].into());
}

#[test]
fn a_flag_with_three_values() {
    grows_in_step(false, |number| ["red", "green", "blue"][number * number / 7 % 3].into());
}

#[test]
fn a_flag_in_a_record_whose_other_field_moves_on() {
    grows_in_step(true, |number| format!(r#"{{"busy":{},"jobs":{}}}"#, number % 3 == 1, number / 3));
}

#[test]
fn a_record_that_is_made_and_edited_and_removed() {
    let [few, many] = [10, 100].map(|times| {
        let depot = in_memory(&MemoryDisk::new());
        depot.set_merges_fields(true).unwrap();
        let commit = |value: Option<String>| {
            home(&depot).save([Edit { key: "job".into(), value: value.map(Into::into) }]).unwrap();
            home(&depot).commit("").unwrap();
        };
        let job = |number, is_done| Some(format!(r#"{{"done":{is_done},"number":{number}}}"#));
        (0..times).flat_map(|number| [job(number, false), job(number, true), None]).for_each(commit);
        commit(job(times, false));
        let merging = work::of(|| drop(depot.integrate().unwrap()));
        assert_eq!(text(&main_of(&depot), "job"), job(times, false));
        merging
    });
    assert!(few > 0 && many <= 20 * few, "{few} grew to {many}");
}
