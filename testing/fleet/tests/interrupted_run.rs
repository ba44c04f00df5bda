//! Ctrl-C leaves no process and no file behind.

mod common;

use std::{fs, path::Path};

use common::{fleet, wait_until};
use rustix::process::{Pid, Signal, kill_process};

fn servers_under(dir: &Path) -> usize {
    let processes = fs::read_dir("/proc").expect("Linux").flatten();
    let commands = processes.filter_map(|process| fs::read_to_string(process.path().join("cmdline")).ok());
    commands.filter(|command| command.contains(&*dir.to_string_lossy()) && command.contains("serve")).count()
}

#[test]
fn an_interrupted_night_cleans_up() {
    let dir = tempfile::tempdir().expect("a folder");
    let mut run =
        fleet(dir.path(), "--vans 3 --keys 5000 --workload opaque --rate 0.01").spawn().expect("it starts");
    wait_until("the night has begun", || servers_under(dir.path()) == 4);
    kill_process(Pid::from_child(&run), Signal::INT).expect("it is running");
    assert_eq!(run.wait().expect("it ends").code(), Some(130));
    wait_until("the servers are gone", || servers_under(dir.path()) == 0);
    assert_eq!(fs::read_dir(&dir).expect("a folder").count(), 0);
}
