//! Promise 12. Each record here is an upright rectangle that names its own edges, so the test judges a search with no
//! geometry of Larch's.
#![allow(clippy::unwrap_used)]

use itertools::Itertools;
use larch_store::MemoryDisk;
use larchdb::files::{self, ExportOptions, Format, ImportOptions, ReadOptions};
use larchdb::{Bounds, Edit, KeyRange, Query, Replica, Snapshot, Subject, Unindexed};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::devices::a_device_holds_only_its_ranges::{device, keys};
use crate::support::*;

const ROW: usize = 40;

/// The edges of the lot that a key has at first. They lie on both sides of zero.
fn usual_edges(number: usize) -> [i32; 4] {
    let [x, y] = [number % ROW, number / ROW].map(|it| it as i32 * 10 - 100);
    [x, y, x + 10, y + 10]
}

fn record(form: usize, edges: [i32; 4], owner: u32) -> Vec<u8> {
    let [west, south, east, north] = edges;
    let ring = [[west, south], [east, south], [east, north], [west, north], [west, south]];
    let text = format!("POLYGON (({}))", ring.iter().map(|[x, y]| format!("{x} {y}")).join(", "));
    let numbers = ring.into_iter().flatten().flat_map(|it| f64::from(it).to_le_bytes());
    let binary = [1, 3, 0, 0, 0, 1, 0, 0, 0, 5, 0, 0, 0].into_iter().chain(numbers).collect_vec();
    let fields = format!(r#""edges":{edges:?},"owner":{owner}"#);
    match form % 4 {
        0 => format!(r#"{{{fields},"wkt":"{text}"}}"#).into(),
        1 => format!(r#"{{{fields},"geom":"{}"}}"#, hex::encode(binary)).into(),
        2 => binary,
        _ => format!(r#"{{"geometry":{{"coordinates":[{ring:?}],"type":"Polygon"}},"properties":{{{fields}}},"type":"Feature"}}"#).into(),
    }
}

fn edges_and_owner(value: &[u8]) -> (Option<[f64; 4]>, Option<String>) {
    if let Some(numbers) = value.get(13..).filter(|_| value[0] == 1) {
        return (Some([0, 1, 4, 5].map(|at| f64::from_le_bytes(numbers.as_chunks().0[at]))), None);
    }
    let json: serde_json::Value = serde_json::from_slice(value).unwrap_or_default();
    let fields = json.get("properties").unwrap_or(&json);
    (serde_json::from_value(fields["edges"].clone()).ok(), fields.get("owner").map(ToString::to_string))
}

fn lots(count: usize) -> impl Iterator<Item = Edit> {
    (0..count).map(|it| Edit::put(key(it), record(it, usual_edges(it), it as u32 % 300)))
}

fn edits(random: &mut ChaCha8Rng, among: std::ops::Range<usize>, count: usize) -> Vec<Edit> {
    let edit = |_| {
        let number = random.random_range(among.clone());
        let (form, owner) = (number + usize::from(random.random_ratio(1, 9)), random.random_range(0..300));
        let mut edges =
            usual_edges(if random.random_ratio(1, 4) { random.random_range(among.clone()) } else { number });
        edges[random.random_range(2..4)] += [0, 0, 1, -3, 500][random.random_range(0..5)];
        let key = key(number) + if random.random_ratio(1, 6) { "b" } else { "" };
        match random.random_range(0..12) {
            0 => Edit::delete(key),
            1 => Edit::put(key, "a note"),
            _ => Edit::put(key, record(form, edges, owner)),
        }
    };
    (0..count).map(edit).collect()
}

/// Returns why any of the searches scanned.
#[track_caller]
fn check(replica: &Replica, version: &Snapshot, random: &mut ChaCha8Rng) -> Option<Unindexed> {
    let (mut cursor, mut all, mut unindexed) = (version.cursor(KeyRange::ALL, false), Vec::new(), None);
    while let Some(entry) = cursor.advance().unwrap() {
        let (key, value) = (entry.key.to_vec().into(), entry.value.to_vec().into());
        all.push((
            edges_and_owner(entry.value),
            larchdb::Match { key, value, in_conflict: entry.in_conflict },
        ));
    }
    for round in 0..12 {
        let [x, y, ..] = all.choose(random).and_then(|it| it.0.0).unwrap_or_default();
        let [x, y] = [x, y].map(|it| it + f64::from(random.random_range(0..12)));
        let size = [0.0, 0.0, 15.0, 400.0][round % 4];
        let area = (round % 3 > 0).then_some([x, y, x + size, y + size]);
        let owner = (round % 3 == 0 || round == 11).then(|| random.random_range(0..300).to_string());
        let range = if round % 5 == 4 { (key(150)..key(700)).into() } else { KeyRange::ALL };
        let fits = |(edges, own): &(Option<[f64; 4]>, _)| {
            let meets = |[w, s, e, n]: [f64; 4]| {
                edges.is_some_and(|it| it[0] <= e && w <= it[2] && it[1] <= n && s <= it[3])
            };
            area.is_none_or(meets) && (owner.is_none() || owner == *own)
        };
        let expected = all.iter().filter(|(shown, record)| {
            let by_a_side = || match version.state(&record.key).unwrap() {
                larchdb::State::Conflict(it) => {
                    it.iter().flat_map(|side| &side.value).any(|it| fits(&edges_and_owner(it)))
                }
                _ => false,
            };
            range.contains(&record.key) && (fits(shown) || record.in_conflict && by_a_side())
        });
        let fields = Vec::from_iter(owner.clone().map(|owner| ("owner".into(), owner)));
        let query = Query { area: area.map(|it| Bounds::new(it).unwrap()), fields };
        let found = replica.find(&version.skipping_gaps(), query.clone(), range.clone()).unwrap();
        let matches: Vec<_> = found.matches().try_collect().unwrap();
        assert!(matches.iter().eq(expected.map(|it| &it.1)), "{query:?} {range:?}");
        unindexed = unindexed.or(found.unindexed());
    }
    unindexed
}

fn subjects() -> [Subject; 2] {
    [Subject::Place, Subject::Field("owner".into())]
}

fn add_both(replica: &Replica, range: KeyRange) -> larchdb::Result<()> {
    subjects().into_iter().try_for_each(|it| replica.indexes().add(it, range.clone(), |_| Ok(())).map(drop))
}

#[test]
fn in_random_histories_with_old_versions_conflicts_and_power_cuts() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |number| number.parse().unwrap());
    for seed in setting("FIRST_SEED", 0)..setting("END_SEED", 4) {
        let (random, disk) = (&mut ChaCha8Rng::seed_from_u64(seed), MemoryDisk::new());
        let (mut depot, mut names) = (in_memory(&disk), vec!["main".to_owned()]);
        home(&depot).save(lots(900)).unwrap();
        add_both(&depot, if seed % 3 == 0 { (key(300)..key(600)).into() } else { KeyRange::ALL }).unwrap();
        for step in 0..25 {
            let count = [1, 20, 300][random.random_range(0..3)];
            home(&depot).save(edits(random, 0..1000, count)).unwrap();
            let name = format!("at-{step}");
            match random.random_range(0..9) {
                0 => names.extend(depot.tag(&name, "main").map(|_| name)),
                1 => {
                    depot
                        .create_branch(&name, names.choose(random).unwrap())
                        .unwrap()
                        .save(edits(random, 0..1000, 200))
                        .unwrap();
                    home(&depot).merge(&name).unwrap();
                    home(&depot).resolve((key(0)..key(900)).into(), &larchdb::Choice::Provisional).unwrap();
                    check(&depot, &home(&depot).undo().unwrap_or_else(|_| main_of(&depot)), random);
                    home(&depot).resolve(KeyRange::ALL, &larchdb::Choice::Provisional).unwrap();
                    names.push(name);
                }
                2 | 3 => depot
                    .integrate()
                    .map(|_| names.push(main_of(&depot).origin().mainline.to_string()))
                    .unwrap(),
                4 => drop(depot.gc().unwrap()),
                5 => depot.indexes().update().unwrap(),
                6 => drop(depot.indexes().remove(subjects().choose(random).unwrap())),
                7 => add_both(&depot, (key(random.random_range(0..500))..).into()).unwrap(),
                _ => {
                    disk.power_off_after(random.random_range(0..12));
                    _ = add_both(&depot, KeyRange::ALL);
                    drop(depot);
                    disk.crash(seed);
                    depot = in_memory(&disk);
                }
            }
            names.retain(|name| depot.snapshot(name).is_ok());
            for name in ["main", names.choose(random).unwrap()] {
                check(&depot, &depot.snapshot(name).unwrap(), random);
            }
        }
    }
}

fn opened(disk: &MemoryDisk, dir: impl AsRef<std::path::Path>) -> Replica {
    let disk = std::sync::Arc::new(disk.process());
    Replica::open_in(larchdb::Environment { disk, ..Default::default() }, dir.as_ref()).unwrap()
}

/// How often a replica that has just been opened reads its disk to find one lot.
fn reads_for_a_point(replica: &Replica, disk: &MemoryDisk) -> u64 {
    let replica = opened(disk, replica.dir());
    let (version, before) = (home(&replica).snapshot().unwrap(), disk.reads());
    let here = Query { area: Bounds::point([-95.0, 1005.0]).ok(), ..Query::default() };
    let found = replica.find(&version, here, KeyRange::ALL).unwrap();
    assert!(found.unindexed().is_none() && found.matches().count() > 0);
    disk.reads() - before
}

#[test]
fn a_vans_index_keeps_up_with_steps_and_a_devices_with_its_ranges() {
    let (fleet, disk, random) = (Fleet::with_keys(0), MemoryDisk::new(), &mut ChaCha8Rng::seed_from_u64(1));
    let fleet = fleet.without_review();
    home(&fleet.depot).save(lots(16_000)).unwrap();
    fleet.depot.integrate().unwrap();
    let (van, tablet) = (fleet.van_on("van", &disk), device(&fleet, "tablet", &keys(100..500)));
    [&van, &tablet].into_iter().try_for_each(|it| add_both(it, KeyRange::ALL)).unwrap();
    assert!(van.indexes().list().unwrap().iter().zip([6, 1]).all(|(it, each)| it.bytes <= 16_000 * each));
    for night in 0..2 {
        home(&fleet.depot).resolving().save(edits(random, 0..4000, 700)).unwrap();
        fleet.depot.integrate().unwrap();
        home(&tablet).resolving().save(edits(random, 100..500, 50)).unwrap();
        tablet.scope().set(&keys(100 - night * 100..800)).unwrap();
        for replica in [&tablet, &van] {
            fleet.sync(replica);
        }
        // A diff of the night would read hundreds of leaves.
        assert!(reads_for_a_point(&van, &disk) < 60);
        for replica in [&tablet, &van] {
            assert_eq!(check(replica, &home(replica).snapshot().unwrap(), random), None);
        }
    }
    let refusal =
        tablet.find(&main_of(&tablet), Query::default(), KeyRange::prefix(key(900).as_bytes())).err();
    assert_eq!(refusal.map(|error| error.kind()), Some(larchdb::ErrorKind::NotHeld));
}

#[test]
fn a_damaged_index_costs_a_scan_and_is_built_again() {
    let disk = MemoryDisk::new();
    let depot = in_memory(&disk);
    // Scattered keys make the index large enough to hit.
    let scattered = |it| Edit::put(key(it), record(2, usual_edges(it * 1543 % 4000), 0));
    home(&depot).save((0..4000).map(scattered)).unwrap();
    depot.integrate().unwrap();
    depot.indexes().add(Subject::Place, KeyRange::ALL, |_| Ok(())).unwrap();
    depot.back_up("/backup").unwrap();
    drop(depot);
    let size = |path: &std::path::PathBuf| larch_store::Disk::read(&disk, path, u64::MAX).unwrap().len();
    let segments =
        disk.files().into_iter().filter(|it| it.starts_with("/backup/segments") && size(it) > 10_000);
    let everywhere = Query { area: "-999,-999,9999,9999".parse().ok(), ..Query::default() };
    let mut times_lost = 0;
    for (file, part) in segments.cartesian_product(1..32) {
        let (disk, start) = (disk.copy(), size(&file) * part / 32);
        (start..start + 8).for_each(|at| disk.flip(&file, at as u64).unwrap());
        let depot = opened(&disk, "/backup");
        // A search changes nothing in a backup until that is in use. The damage may refuse this save.
        _ = home(&depot).put("in use", record(2, usual_edges(0), 0));
        let search = || {
            let found = depot.find(&main_of(&depot), everywhere.clone(), KeyRange::ALL).unwrap();
            (found.matches().map_ok(|it| (it.key, it.value)).try_collect().ok(), found.unindexed())
        };
        let (scan, (found, unindexed)): (Option<Vec<_>>, _) =
            (main_of(&depot).range(KeyRange::ALL).try_collect().ok(), search());
        assert!(found == scan);
        if unindexed == Some(Unindexed::Lost) {
            times_lost += 1;
            assert!(!depot.indexes().list().unwrap()[0].is_built);
            depot.indexes().update().unwrap();
            assert!(search() == (scan, None));
        }
    }
    assert!(times_lost > 0);
}

#[test]
fn a_server_finishes_an_index_that_was_called_off() {
    let (fleet, random) = (Fleet::with_keys(0), ChaCha8Rng::seed_from_u64(2));
    let van = fleet.van("van");
    home(&van).save(lots(200)).unwrap();
    for subject in subjects() {
        van.indexes().add(subject, KeyRange::ALL, |_| Err(std::io::Error::other("called off"))).unwrap_err();
    }
    let unindexed = || check(&van, &home(&van).snapshot().unwrap(), &mut random.clone());
    assert_eq!(unindexed(), Some(Unindexed::Lost));
    let _served = serve(&van, &[]);
    eventually("the server builds them", || unindexed().is_none());
}

#[test]
fn an_import_after_the_index_is_taken_in_by_the_next_search() {
    let (disk, random) = (MemoryDisk::new(), &mut ChaCha8Rng::seed_from_u64(3));
    let depot = in_memory(&disk);
    add_both(&depot, KeyRange::ALL).unwrap();
    assert_eq!(check(&depot, &home(&depot).save(lots(6000)).unwrap(), random), None);
    assert!(reads_for_a_point(&depot, &disk) < 40);
    let before = depot.indexes().list().unwrap();
    depot.indexes().update().unwrap();
    assert!(depot.indexes().list().unwrap()[1].bytes < before[1].bytes / 4, "the strays are folded in");
}

#[test]
fn a_full_disk_refuses_an_index_and_still_answers() {
    let (disk, random) = (MemoryDisk::new(), &mut ChaCha8Rng::seed_from_u64(4));
    let depot = in_memory(&disk);
    depot.indexes().add(Subject::Place, KeyRange::ALL, |_| Ok(())).unwrap();
    home(&depot).save(lots(900)).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    assert_eq!(add_both(&depot, KeyRange::ALL).unwrap_err().kind(), larchdb::ErrorKind::Disk);
    check(&depot, &main_of(&depot), random);
    disk.set_capacity(None);
    add_both(&depot, KeyRange::ALL).unwrap();
    assert_eq!(check(&depot, &main_of(&depot), random), None);
}

#[test]
fn an_export_of_a_box_deletes_nothing_outside_it() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    let main = home(&depot);
    main.save((0..80).map(|it| Edit::put(key(it), record(3, usual_edges(it), 1)))).unwrap();
    let (options, mut file) =
        (ExportOptions { format: Format::JsonLines, range: KeyRange::ALL, name: None }, Vec::new());
    let area = "-99,-99,-61,-95".parse().ok();
    assert_eq!(depot.export_within("main", &options, area, &mut file, drop).unwrap().keys, 4);
    main.put(key(70), "later").unwrap();
    depot.gc().unwrap();
    let rest = str::from_utf8(&file).unwrap().split_once('\n').unwrap().1;
    let edited = files::read(rest.as_bytes(), &ReadOptions::default(), dir.path()).unwrap();
    let how = ImportOptions { replace: Some(KeyRange::ALL), force: true, ..ImportOptions::default() };
    let saved = main.import_with(edited, &how, || Ok(())).unwrap().saved;
    assert_eq!((saved.len(), text(&saved, &key(0))), (79, None));
}

#[test]
fn the_command_line_and_http_find_the_same() {
    let scratch = crate::cli_support::Scratch::new();
    let depot = Replica::init(scratch.path("d"), "depot-1").unwrap();
    home(&depot).save(lots(400)).unwrap();
    let served = crate::http_support::Served::of(depot, tempfile::tempdir().unwrap());
    let http = &served.client;
    for is_indexed in [false, true] {
        for (options, parameters, expected) in [
            ("--at -95,-95", "point=-95,-95", vec![0]),
            ("--bbox -95,-95,-85,-94", "bbox=-95,-95,-85,-94", vec![0, 1]),
            ("--where owner=7", "where=owner=7", vec![7, 307]),
            ("--where owner=7 --bbox=-99,-99,0,-80", "where=%7B%22owner%22:7%7D&bbox=-99,-99,0,-80", vec![7]),
        ] {
            let expected = expected.into_iter().map(key).collect_vec();
            let (out, notes) = scratch.exits(0, &format!("-C d find --keys {options}"));
            assert_eq!(
                (out.lines().map(String::from).collect_vec(), notes.contains("scans")),
                (expected.clone(), !is_indexed)
            );
            let answer = http.ok(&format!("GET /v1/find?{parameters}"));
            assert_eq!(
                (answer.column("key"), answer.header("larch-scanned") == "no_index"),
                (expected, !is_indexed)
            );
        }
        scratch.ok("-C d index add place");
        assert_eq!(http.ok("POST /v1/indexes?index=field&field=owner").json()["built"], true);
    }
    assert_eq!(scratch.json("-C d index"), http.ok("GET /v1/indexes").lines());
    scratch.ok("-C d index drop field owner");
    http.ok("DELETE /v1/indexes?index=place");
    http.call("DELETE /v1/indexes?index=place").is(404);
    for bad in ["", "point=1", "point=1,2&bbox=1,2,3,4", "bbox=3,2,1,4", "where=owner", "point=nan,1"] {
        http.call(&format!("GET /v1/find?{bad}")).is(400);
    }
    scratch.fails(4, "-C d index add field", "with its name");
    assert_eq!(scratch.ok("-C d export --bbox=-95,-95,-85,-94").lines().count(), 2);
}

#[test]
fn a_conflict_is_found_by_any_of_its_sides() {
    let served = crate::http_support::Served::new();
    served.collide("7", [r#"{"owner":"Ines"}"#, r#"{"owner":"Omar"}"#]);
    let found = |owner| served.client.ok(&format!("GET /v1/find?where=owner%3D{owner}")).lines().len();
    assert_eq!(["Ines", "Omar", "Uma"].map(found), [1, 1, 0]);
    served.client.ok("POST /v1/indexes?index=field&field=owner");
    assert_eq!(["Ines", "Omar", "Uma"].map(found), [1, 1, 0]);
}
