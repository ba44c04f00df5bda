//! Short histories of one key, told a step at a time, on a depot `d` and the vans that the steps name.
//!
//! The key starts as `A`, and `-` is a deletion. By field it starts as `Ax`: an owner and a use.
#![allow(dead_code, clippy::unwrap_used)]

use std::collections::BTreeMap;

use larchdb::bundle::{Bundle, Scope};
use larchdb::files::{ExportOptions, Format, ImportOptions, ReadOptions, read};
use larchdb::{Edit, KeyRange, Replica, State};
use serde_json::{Value, json};

use super::support::{Fleet, commit_edit, home, main_of};

pub const KEY: &str = "k";

pub struct Story {
    pub fleet: Fleet,
    pub vans: BTreeMap<String, Replica>,
    /// Commits by the names that `commit` steps gave them.
    pub commits: BTreeMap<String, String>,
    /// The stamp in the last export.
    stamp: Value,
}

fn value(word: &str) -> Option<String> {
    match word.as_bytes() {
        b"-" => None,
        &[owner, used] => Some(format!(r#"{{"owner":"{}","use":"{}"}}"#, owner as char, used as char)),
        _ => Some(word.into()),
    }
}

fn bundle(from: &Replica, scope: Scope) -> Vec<u8> {
    let mut file = Vec::new();
    from.write_bundle(&scope, &mut file).unwrap();
    file
}

impl Story {
    pub fn whole(steps: &str) -> Story {
        Story::tell(false, "A", steps)
    }

    pub fn by_field(steps: &str) -> Story {
        Story::tell(true, "Ax", steps)
    }

    pub fn tell(merges_fields: bool, start: &str, steps: &str) -> Story {
        let fleet = Fleet::with_keys(1);
        if merges_fields {
            fleet.depot.set_merges_fields(true).unwrap();
        }
        let mut story = Story { fleet, vans: BTreeMap::new(), commits: BTreeMap::new(), stamp: Value::Null };
        story.then(&format!("d put {start}"));
        for name in ["v1", "v2", "v3"].into_iter().filter(|name| steps.contains(name)) {
            story.vans.insert(name.into(), story.fleet.van(name));
        }
        story.then(steps);
        story
    }

    pub fn replica(&self, name: &str) -> Replica {
        self.vans.get(name).unwrap_or(&self.fleet.depot).clone()
    }

    pub fn then(&mut self, steps: &str) -> &mut Story {
        for step in steps.split(';') {
            let words = Vec::from_iter(step.split_whitespace());
            let (replica, depot) = (self.replica(words[0]), &self.fleet.depot);
            let branch = home(&replica);
            match words[1..] {
                [verb @ ("put" | "resolve"), word, ref name @ ..] => {
                    let branch = if verb == "resolve" { branch.resolving() } else { branch };
                    let edit = Edit { key: KEY.into(), value: value(word).map(Into::into) };
                    if let ["as", name] = name {
                        self.commits.insert((*name).into(), commit_edit(&branch, edit).to_string());
                    } else {
                        branch.save([edit]).unwrap();
                        branch.commit("").unwrap();
                    }
                }
                ["commit"] => drop(branch.commit("").unwrap()),
                // Mainline moves, and the key stays as it is.
                ["other"] => drop(commit_edit(&branch, Edit::put("other", "work"))),
                ["export"] => {
                    let (range, mut file) = (KeyRange::prefix(KEY.as_bytes()), Vec::new());
                    let options = ExportOptions { format: Format::JsonLines, range, name: None };
                    replica.export(branch.name(), &options, &mut file, drop).unwrap();
                    let mut rows = serde_json::Deserializer::from_slice(&file).into_iter::<Value>();
                    self.stamp = rows.next().unwrap().unwrap()["larch_base"].take();
                }
                // The exported row comes back with this value.
                ["import", word] => {
                    let row = json!({"key": KEY, "value": value(word), "delete": word == "-", "larch_base": self.stamp});
                    let file =
                        read(row.to_string().as_bytes(), &ReadOptions::default(), replica.dir()).unwrap();
                    branch.import_with(file, &ImportOptions::default(), || Ok(())).unwrap();
                }
                ["revert", name] => drop(branch.revert(&self.commits[name]).unwrap()),
                ["pick", name] => drop(branch.cherry_pick(&self.commits[name]).unwrap()),
                ["undo"] => drop(branch.undo().unwrap()),
                ["sync"] => drop(self.fleet.sync(&replica)),
                // Its commits reach the depot, and it hears nothing back.
                ["send"] => drop(depot.apply_bundle(&bundle(&replica, Scope::Commits)[..]).unwrap()),
                // It learns mainline, and its commits stay with it.
                ["get"] => {
                    let request = Bundle::read(&bundle(&replica, Scope::Commits)[..]).unwrap();
                    replica.apply_bundle(&bundle(depot, Scope::Reply(Box::new(request)))[..]).unwrap();
                }
                ["shows", sides] => {
                    assert_sides(&branch.snapshot().unwrap().state(KEY).unwrap(), sides, step)
                }
                _ => panic!("no such step: {step}"),
            }
            depot.integrate().unwrap();
        }
        self
    }

    /// Everyone syncs, and then shows these sides.
    #[track_caller]
    pub fn ends_as(&self, sides: &str) -> State {
        self.vans.values().chain(self.vans.values()).for_each(|van| drop(self.fleet.sync(van)));
        let state = main_of(&self.fleet.depot).state(KEY).unwrap();
        assert_sides(&state, sides, "mainline");
        for van in self.vans.values() {
            assert_eq!(home(van).snapshot().unwrap().state(KEY).unwrap(), state);
        }
        state
    }
}

#[track_caller]
fn assert_sides(state: &State, sides: &str, when: &str) {
    let found = match state {
        State::Settled(value) => vec![value.clone()],
        State::Conflict(sides) => sides.iter().map(|side| side.value.clone()).collect(),
    };
    let found = found.iter().map(|value| value.as_ref().map(|it| String::from_utf8_lossy(it).into_owned()));
    assert_eq!(Vec::from_iter(found), Vec::from_iter(sides.split('|').map(value)), "{when}");
}
