//! The benchmark, on the `larch` that was built beside it.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use larch_fleet::{Larch, Server, Share};
use larch_workload::{Kind, Workload};
use larchdb::{Edit, Replica, Role};

const PROGRAM: &str = env!("CARGO_BIN_EXE_larch-crowd");

fn larch() -> PathBuf {
    let larch = Path::new(PROGRAM).with_file_name("larch");
    assert!(larch.exists(), "this test needs `larch`: run `cargo test --workspace`");
    larch
}

/// Whether it succeeded, and what it said.
fn run(command: &mut Command, words: &str) -> (bool, String) {
    let Output { status, stdout, stderr } = command.args(words.split(' ')).output().expect("it starts");
    (status.success(), String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned())
}

#[test]
fn a_small_crowd_with_overlapping_areas_holds_what_it_saved() {
    let words = "--devices 8 --keys 1000 --area 400 --ranges 4 --rates 10 --seconds 2 --threads 2";
    let (succeeded, said) = run(Command::new(PROGRAM).arg(larch()), words);
    assert!(succeeded && said.contains("holds what was saved"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_depot_passes_its_check_only_once_every_host_has_run_its_share() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let larch = Larch { program: larch(), dir: folder.path().join("depot") };
    let depot = Replica::init(&larch.dir, "depot")?;
    let workload = Workload::new(Kind::Scattered, 1000, 1);
    depot.branch("main")?.import(workload.records(0..1000).map(|(key, value)| Ok(Edit::put(key, value))))?;
    depot.integrate()?;
    let invite = |it| Ok(format!("{it} {}\n", depot.invite(&format!("tablet-{it}"), Role::Van)?));
    std::fs::write(
        folder.path().join("invitations"),
        (0..8).map(invite).collect::<anyhow::Result<String>>()?,
    )?;
    let share = Share { cores: rustix::thread::sched_getaffinity(None)?, niceness: 0, network: None };
    let mut server =
        Server::start(&larch, ([127, 0, 0, 1], 0).into(), &[], share, &folder.path().join("log"))?;
    let (address, _) = server.ready().await?;
    tokio::spawn(async move { while let Ok(Some(_)) = server.next().await {} });

    let crowd = |more: &str| {
        let words = format!("--devices 8 --keys 1000 --area 100 --rates 10 --seconds 1 --threads 2 {more}");
        run(Command::new(PROGRAM).current_dir(folder.path()), &words)
    };
    for host in 0..2 {
        assert!(crowd("--check depot").1.contains("differs from what was saved"));
        let timetable = "--start 0 --every 0 --waits waits";
        let (succeeded, said) =
            crowd(&format!("--at {address} --invitations invitations --hosts 2 --host {host} {timetable}"));
        assert!(succeeded, "{said}");
        assert!(std::fs::read_to_string(folder.path().join("waits"))?.lines().count() >= 4);
    }
    assert_eq!(crowd("--check depot"), (true, "depot holds what was saved\n".into()));
    Ok(())
}
