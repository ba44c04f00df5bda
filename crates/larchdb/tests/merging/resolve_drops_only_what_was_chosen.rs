//! A choice of one field, or of the newest side, costs no other edit.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use larchdb::{Choice, ConflictFilter, Environment, KeyRange, Replica};

use crate::story::{KEY, Story};
use crate::support::{home, main_of, text};

fn depot_with(clock: Arc<AtomicU64>) -> Replica {
    let environment = Environment {
        clock: Arc::new(move || clock.load(SeqCst)),
        disk: Arc::new(larch_store::MemoryDisk::new()),
        ..Environment::default()
    };
    Replica::init_in(environment, "/depot".as_ref(), "depot-1").unwrap()
}

/// The record once `ours` is chosen for `field`, unless the conflict stays open. It must be the side that reads return.
fn chosen(field: &str, [base, ours, theirs]: [&str; 3]) -> Option<String> {
    let (depot, json) = (depot_with(Arc::new(1_800_000_000.into())), |text: &str| text.replace('\'', "\""));
    home(&depot).put("k", json(base)).unwrap();
    depot.create_branch("rival", "main").unwrap().put("k", json(theirs)).unwrap();
    home(&depot).put("k", json(ours)).unwrap();
    assert_eq!(text(&home(&depot).merge("rival").unwrap(), "k"), Some(json(ours)));
    let filter = ConflictFilter { field: Some(field.into()), ..ConflictFilter::default() };
    let (resolved, after) = home(&depot).resolve_matching(&filter, &Choice::Provisional).unwrap();
    (resolved == 1).then(|| text(&after, "k").unwrap().replace('"', "'"))
}

#[test]
fn choosing_a_field_keeps_edits_to_the_others() {
    let sides = ["{'o':0,'u':0,'v':0,'x':0}", "{'o':2,'u':0,'v':2,'x':0}", "{'o':1,'u':1,'v':0,'w':1}"];
    assert_eq!(chosen("o", sides).unwrap(), "{'o':2,'u':1,'v':2,'w':1}");
}

#[test]
fn another_dispute_stays_open() {
    assert_eq!(chosen("o", ["{'o':0,'u':0}", "{'o':2,'u':2}", "{'o':1,'u':1}"]), None);
    assert_eq!(chosen("o.n", ["{'o':{'n':0,'t':0}}", "{'o':{'n':2,'t':0}}", "{'o':null}"]), None);
}

#[test]
fn no_geometry_is_mixed() {
    let record = |o, kind, at| format!("{{'o':{o},'g':{{'type':'{kind}','coordinates':[{at}]}}}}");
    let sides = [record(0, "LineString", 0), record(2, "MultiPoint", 0), record(1, "LineString", 1)];
    assert_eq!(chosen("o", sides.each_ref().map(String::as_str)), None);
}

#[test]
fn fields_are_compared_by_value_wherever_they_lie() {
    assert!(chosen("o.n", ["{'o':{'n':0}}", "{'o':{'n':2}}", "{'o':null}"]).is_some());
    let deep = [0, 2, 1].map(|it| format!("{{'a':{{'b':{{'c':{{'d':{{'e':{it}}}}}}}}}}}"));
    assert!(chosen("a.b.c.d.e", deep.each_ref().map(String::as_str)).is_some());
    assert_eq!(chosen("a", ["{'u':0,'a':1.50}", "{'u':2,'a':1.50}", "{'u':0,'a':1.5,'v':1}"]), None);
}

#[test]
fn a_later_save_of_another_key_makes_no_side_the_newest() {
    let clock = Arc::new(AtomicU64::new(1_800_000_000));
    let depot = depot_with(clock.clone());
    let rival = depot.create_branch("rival", "main").unwrap();
    for (branch, key, value) in
        [(&rival, "k", "earlier"), (&home(&depot), "k", "later"), (&rival, "j", "note")]
    {
        clock.fetch_add(5, SeqCst);
        branch.put(key, value).unwrap();
    }
    home(&depot).merge("rival").unwrap();
    assert_eq!(home(&depot).resolve(KeyRange::ALL, &Choice::Newest).unwrap().0, 0);
    assert!(main_of(&depot).state("k").unwrap().is_conflict());
}

/// The story, once its depot has been asked to choose that van's owner.
fn with_owner_from(van: &str, steps: &str) -> Story {
    let story = Story::tell(false, "Ax", steps);
    let filter = ConflictFilter { field: Some("owner".into()), ..ConflictFilter::default() };
    assert!(main_of(&story.fleet.depot).state(KEY).unwrap().is_conflict());
    home(&story.fleet.depot).resolve_matching(&filter, &Choice::Author(van.into())).unwrap();
    story.fleet.depot.integrate().unwrap();
    story
}

#[test]
fn a_field_that_one_side_has_corrected_is_not_taken_for_the_others_edit() {
    let (shared, syncs) = ("v1 put Ay; v1 sync; v2 sync", "v1 sync; v2 sync; v3 sync");
    with_owner_from("v2", &format!("{shared}; v1 put By; v2 put Cx; v3 put Dx; {syncs}")).ends_as("By|Cx|Dx");
    with_owner_from("v2", &format!("v1 put By; v2 put Cx; v3 put Dx; {syncs}")).ends_as("Cy");
    with_owner_from("v2", &format!("v1 put Ay; v1 put By; v2 put Cx; {syncs}")).ends_as("Cy");
    let resolved = "v3 put Ay; v3 sync; v1 sync; v2 put Bx; v2 sync; v2 resolve Cx; v1 put Dy";
    with_owner_from("v2", &format!("{resolved}; {syncs}")).ends_as("Cx|Dy");
    with_owner_from("v2", &format!("{resolved}; v2 put Ex; {syncs}")).ends_as("Dy|Ex");

    let mut story = Story::tell(false, "Ax", &format!("{resolved}; {syncs}; v3 sync"));
    let filter = ConflictFilter { field: Some("owner".into()), ..ConflictFilter::default() };
    home(&story.replica("v3")).resolve_matching(&filter, &Choice::Author("v2".into())).unwrap();
    story.then("v3 shows Cx|Dy");
}
