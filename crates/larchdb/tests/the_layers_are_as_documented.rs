//! Each crate or folder in the architecture page's table of layers uses only those above it.
#![allow(clippy::unwrap_used)]

use std::fs::{read_dir, read_to_string};
use std::path::{Path, PathBuf};

/// The crates whose folders are layers too.
const LAYERED: [&str; 3] = ["core/src/", "sync/src/", "larchdb/src/"];
const TESTING: &str = "../testing";
/// It names the stored types of every layer, and calls nothing.
const SCHEMA: &str = "core/src/tables";
/// The types of `replica`, to which a higher layer may add methods for users.
const EXTENDED: [&str; 4] = ["impl Replica {", "impl Branch {", "impl Snapshot {", "impl HeadEdit<'_> {"];
/// How code names the operating system.
const SYSTEM: [&str; 8] =
    ["os::unix", "os::linux", "os::fd", "signal::unix", "rustix", "libc::", "\"/proc", "\"/sys/"];
/// The only product code that may, and why. All else asks `larch_os`.
const NEAR_THE_SYSTEM: [&str; 11] = [
    "os/src",
    // The real `Disk`.
    "store/src/disk/os",
    // Sockets.
    "net/src/governor/socket.rs",
    "net/src/kernel.rs",
    "net/src/socket.rs",
    "net/src/tcp.rs",
    "larchdb/src/http/conversation/mod.rs",
    // The program's own signals, limits and allocator.
    "larchdb/src/bin/larch/main.rs",
    "larchdb/src/bin/larch/full_disk.rs",
    "larchdb/src/bin/larch/memory.rs",
    "larchdb/src/bin/larch/commands/serve.rs",
];

fn crates() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

/// The names in the table's first column, from the top.
fn layers() -> Vec<String> {
    let page = read_to_string(crates().join("../docs/architecture.md")).unwrap();
    let section = page.split("\n## ").find(|it| it.starts_with("Layers")).unwrap();
    let cells = section.lines().filter_map(|line| line.strip_prefix('|')?.split('|').next());
    cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).map(String::from).collect()
}

fn folders_of(source: &str) -> Vec<String> {
    layers().into_iter().filter(|it| it.starts_with(source)).collect()
}

fn entries(dir: &Path) -> Vec<PathBuf> {
    read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// Each Rust file under `path`, with its text less its lines of comment.
fn sources(path: PathBuf) -> Vec<(PathBuf, String)> {
    if path.is_dir() {
        return entries(&path).into_iter().flat_map(sources).collect();
    } else if path.extension().is_none_or(|it| it != "rs") {
        return Vec::new();
    }
    let text = read_to_string(&path).unwrap();
    let code = Vec::from_iter(text.lines().filter(|line| !line.trim_start().starts_with("//")));
    vec![(path, code.join("\n"))]
}

fn sources_of(folder: &str) -> Vec<(PathBuf, String)> {
    sources(crates().join(folder))
}

#[test]
fn the_table_names_every_crate_and_folder() {
    let layers = layers();
    for (parent, prefix) in [("", ""), (TESTING, "")].into_iter().chain(LAYERED.map(|it| (it, it))) {
        for dir in entries(&crates().join(parent)).into_iter().filter(|it| it.is_dir()) {
            let name = dir.file_name().unwrap().to_str().unwrap();
            let is_listed = name == "tests"
                || LAYERED.contains(&&*format!("{prefix}{name}/src/"))
                || layers.contains(&format!("{prefix}{name}"));
            assert!(is_listed, "add `{prefix}{name}` to the layers in docs/architecture.md");
        }
    }
}

#[test]
fn no_crate_depends_on_one_below_it() {
    let mut names = Vec::from_iter(layers().iter().map(|it| it.split('/').next().unwrap().to_owned()));
    names.dedup();
    let home =
        |name: &str| ["", TESTING].map(|it| crates().join(it).join(name)).into_iter().find(|it| it.is_dir());
    for (place, name) in names.iter().enumerate() {
        let Some(home) = home(name) else { continue };
        let manifest = read_to_string(home.join("Cargo.toml")).unwrap();
        let needs = manifest.split("\n[").find(|it| it.starts_with("dependencies]")).unwrap();
        for need in needs.lines().filter_map(|line| line.split([' ', '.']).next()) {
            let is_below = |it: &String| need == format!("larch-{it}") || need == it;
            assert!(!names[place + 1..].iter().any(is_below), "{name} depends on {need}");
        }
    }
}

#[test]
fn no_folder_names_one_below_it() {
    for source in LAYERED {
        let folders = folders_of(source);
        assert!(folders.len() > 1, "the table has no folders of {source}");
        for (place, folder) in folders.iter().enumerate().filter(|(_, it)| *it != SCHEMA) {
            for (path, code) in sources_of(folder) {
                for below in folders[place + 1..].iter().map(|it| &it[source.len()..]) {
                    assert!(!code.contains(&format!("crate::{below}::")), "{} uses {below}", path.display());
                }
            }
        }
    }
}

/// A method hides the folder that it comes from.
#[test]
fn the_replica_calls_no_method_that_a_later_layer_adds() {
    let (replica, mut added) = (sources_of("core/src/replica"), 0);
    for folder in folders_of("core/src/").iter().skip_while(|it| !it.ends_with("replica")).skip(1) {
        for (home, code) in sources_of(folder) {
            let blocks = EXTENDED.iter().flat_map(|start| code.split(start).skip(1));
            for method in blocks.flat_map(|it| it.split("\n}").next().unwrap().split(" fn ").skip(1)) {
                let name = method.split(['(', '<']).next().unwrap();
                added += 1;
                for (path, code) in replica.iter().filter(|(_, code)| !code.contains(&format!("fn {name}(")))
                {
                    let calls = |on: &&str| code.contains(&format!("{on}.{name}("));
                    let is_called = ["self", "replica", "depot", "van", "edit"].iter().any(calls);
                    assert!(!is_called, "{} calls {name} of {}", path.display(), home.display());
                }
            }
        }
    }
    assert!(added > 0, "no added method was found, so this test reads nothing");
}

#[test]
fn only_the_listed_places_name_the_operating_system() {
    // "glibc::" is the name of a module of the Python package's.
    let names_it = |code: &str| SYSTEM.into_iter().find(|it| code.replace("glibc::", "").contains(it));
    for place in NEAR_THE_SYSTEM {
        assert!(sources_of(place).iter().any(|(_, code)| names_it(code).is_some()), "unlist {place}");
    }
    for home in entries(&crates()) {
        for (path, code) in sources(home.join("src")) {
            let is_exempt = path.starts_with(home.join("src/tests"))
                || NEAR_THE_SYSTEM.iter().any(|it| path.starts_with(crates().join(it)));
            assert_eq!(names_it(&code).filter(|_| !is_exempt), None, "{} must ask larch_os", path.display());
        }
    }
}
