//! A limit on threads, a signal or a bad file gives a documented exit code, and never a panic or a hang.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;
use crate::http_support;
use crate::support;

use std::fmt::Display;
use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use cli_support::{Running, Scratch};
use http_support::{Client, Served, status_line};
use rustix::process::{Pid, Resource, Signal, geteuid, getrlimit, kill_process};

/// Runs the program with a limit on threads. Root is held to none, so it becomes a user with no other process.
struct Limited(Scratch, u32);

impl Limited {
    fn new(test: u32) -> Limited {
        let scratch = Scratch::new();
        std::fs::set_permissions(scratch.path(""), PermissionsExt::from_mode(0o777)).unwrap();
        assert!(scratch.shell("cp \"$(command -v larch)\" larch").status.success());
        Limited(scratch, 1_000_000 + std::process::id() * 5 + test)
    }

    fn command(&self, threads: impl Display, line: &str) -> Command {
        let mut command = Command::new("bash");
        if geteuid().is_root() {
            command.uid(self.1).gid(self.1);
        }
        let script = format!("ulimit -u {threads} && exec ./larch -C depot {line}");
        command.args(["-c", &script]).current_dir(self.0.path("")).env_remove("RAYON_NUM_THREADS");
        command
    }

    /// As if other programs had taken all the room, or given it back.
    fn set_limit(&self, process: u32, threads: &str) {
        let mut prlimit = Command::new("prlimit");
        if geteuid().is_root() {
            prlimit.uid(self.1).gid(self.1);
        }
        assert!(
            prlimit
                .arg(format!("--pid={process}"))
                .arg(format!("--nproc={threads}:"))
                .status()
                .unwrap()
                .success()
        );
    }

    fn code(&self, threads: impl Display, line: &str) -> Option<i32> {
        self.command(threads, line).stdout(Stdio::null()).status().unwrap().code()
    }
}

#[test]
fn few_threads_are_enough_and_too_few_are_refused() {
    let larch = Limited::new(0);
    let rows = (0..50_000).map(|n| format!("{{\"key\":\"{n}\",\"value\":\"{n:060}\"}}\n"));
    larch.0.write("rows.jsonl", String::from_iter(rows));
    for line in ["init", "import rows.jsonl", "scan", "export", "verify", "backup copy", "integrate", "gc"] {
        assert_eq!(larch.code(2, line), Some(9), "{line}");
        let allowed = if geteuid().is_root() { &[Some(0)][..] } else { &[Some(0), Some(9)] };
        assert!(allowed.contains(&larch.code(10, line)), "{line}");
    }
    for line in ["serve --listen 127.0.0.1:0", "serve --http 127.0.0.1:0"] {
        assert_eq!(larch.code(10, line), Some(9), "{line}");
    }
}

#[test]
fn room_that_goes_after_the_start_gives_no_panic() {
    let larch = Limited::new(2);
    assert_eq!(larch.code("hard", "init"), Some(0));
    let rows = String::from_iter((0..50_000).map(|n| format!("{{\"key\":\"{n}\",\"value\":\"{n:060}\"}}\n")));
    for line in ["put large --file -", "import - --format jsonl"] {
        let mut command = larch.command("hard", line);
        let mut child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        // This is more than a pipe holds, so the command is reading by then.
        let (mut input, (start, rest)) = (child.stdin.take().unwrap(), rows.as_bytes().split_at(1 << 17));
        input.write_all(start).unwrap();
        larch.set_limit(child.id(), "1");
        _ = input.write_all(rest);
        drop(input);
        let output = child.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success() || output.status.code() == Some(9) && said.contains("threads"),
            "{line}: {said}"
        );
    }
}

#[test]
fn an_export_that_is_short_of_threads_does_not_blame_its_file() {
    let larch = Limited::new(4);
    let rows = (0..50_000).map(|n| format!("{{\"key\":\"{n}\",\"value\":\"{n:060}\"}}\n"));
    larch.0.write("rows.jsonl", String::from_iter(rows));
    for line in ["init", "import rows.jsonl"] {
        assert_eq!(larch.code("hard", line), Some(0));
    }
    // Once its replica is open, the export waits for the reader of this pipe.
    assert!(larch.0.shell("mkfifo -m 666 out.csv").status.success());
    let mut export = larch.command("hard", "export -o out.csv");
    let export = export.env("RAYON_NUM_THREADS", "1").stderr(Stdio::piped()).spawn().unwrap();
    let threads = || std::fs::read_dir(format!("/proc/{}/task", export.id())).unwrap().count();
    support::eventually("its pool has started", || threads() > 1);
    larch.set_limit(export.id(), "1");
    std::fs::read(larch.0.path("out.csv")).unwrap();
    let output = export.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() || output.status.code() == Some(9) && said.contains("threads"), "{said}");
}

#[test]
fn a_server_outlasts_a_time_with_no_room_and_a_sync_ends() {
    let (larch, fleet) = (Limited::new(3), support::Fleet::with_keys(50_000));
    larch.0.write("invite", fleet.depot.invite("van-1", larchdb::Role::Van).unwrap().to_string());
    assert_eq!(larch.code("hard", &format!("clone {} depot --invite invite", fleet.served.address)), Some(0));
    let most = getrlimit(Resource::Nproc).maximum.map_or("unlimited".into(), |most| most.to_string());

    // The sync is held up in its dial until the room has gone.
    let gate = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut sync = larch.command("hard", &format!("sync {}", gate.local_addr().unwrap()));
    let sync = sync.stderr(Stdio::piped()).spawn().unwrap();
    let (near, _) = gate.accept().unwrap();
    larch.set_limit(sync.id(), "1");
    let far = TcpStream::connect(&fleet.served.address).unwrap();
    for (from, to) in [(&near, &far), (&far, &near)] {
        let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
        std::thread::spawn(move || std::io::copy(&mut from, &mut to));
    }
    let output = sync.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() || output.status.code() == Some(9) && said.contains("threads"), "{said}");

    let mut server =
        Running::of(larch.command("hard", "serve --listen 127.0.0.1:0 --http 127.0.0.1:0 --json"));
    let url = server.until(|line| line["event"] == "http")["url"].as_str().unwrap().to_owned();
    larch.set_limit(server.id(), "1");
    let asking = Client::new(&url, "").raw("GET /health", "Accept: */*");
    // Time for it to fail in. A sound server passes however long this is.
    std::thread::sleep(std::time::Duration::from_secs(1));
    larch.set_limit(server.id(), &most);
    assert!(status_line(&asking).contains("200"));
    assert!(server.terminate().success());
}

#[test]
fn idle_connections_leave_threads_for_the_health_check() {
    // The rest of another user's threads could take up any limit.
    let (larch, threads) = (Limited::new(1), if geteuid().is_root() { "100" } else { "hard" });
    assert_eq!(larch.code(threads, "init"), Some(0));
    let mut server = Running::of(larch.command(threads, "serve --http 127.0.0.1:0 --json"));
    let url = server.until(|line| line["event"] == "http")["url"].as_str().unwrap().to_owned();
    let _idle = Vec::from_iter((0..150).map(|_| TcpStream::connect(&url["http://".len()..]).unwrap()));
    let asking = Client::new(&url, "").raw("GET /health", "Accept: */*");
    // Without a cap on connections, no thread comes free until the idle ones time out.
    asking.set_read_timeout(Some(std::time::Duration::from_secs(70))).unwrap();
    assert!(status_line(&asking).contains("200"));
}

#[test]
fn process_one_ends_on_a_signal() {
    let larch = Scratch::with_depot();
    let namespace = ["--map-current-user", "--pid", "--fork", "--kill-child"];
    if !Command::new("unshare").args(namespace).arg("true").status().is_ok_and(|it| it.success()) {
        return eprintln!("skipped: this system makes no PID namespaces");
    }
    let mut watch = Command::new("unshare");
    watch.args(namespace).args([env!("CARGO_BIN_EXE_larch"), "watch"]).current_dir(larch.path("depot"));
    let mut watch = watch.stderr(Stdio::piped()).spawn().unwrap();
    let mut notes = BufReader::new(watch.stderr.take().unwrap()).lines();
    notes.next().unwrap().unwrap();
    let child = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", watch.id())).unwrap();
    kill_process(Pid::from_raw(child.trim().parse().unwrap()).unwrap(), Signal::TERM).unwrap();
    assert_eq!(watch.wait().unwrap().code(), Some(143));
}

#[test]
fn a_client_that_has_stopped_sending_is_answered_but_its_watch_ends() {
    let served = Served::new();
    for number in 0..20 {
        let mut socket = served.client.raw(&format!("PUT /v1/value?key={number}"), "Content-Length: 1");
        socket.write_all(b"v").and_then(|()| socket.shutdown(Shutdown::Write)).unwrap();
        assert!(status_line(&socket).contains("200"));
    }
    assert_eq!(support::main_of(&served.replica).len(), 20);
    let watch = served.client.raw("GET /v1/watch", "Accept: */*");
    watch.shutdown(Shutdown::Write).unwrap();
    std::io::copy(&mut &watch, &mut std::io::sink()).ok();
}

#[test]
fn a_named_file_that_fails_is_not_the_replicas_fault() {
    let larch = Scratch::with_depot();
    larch.ok("put a 1");
    larch.write("plain", "");
    for line in [
        "export -o /dev/full",
        "bundle create /dev/full",
        "bundle apply missing",
        "bundle apply depot",
        "bundle info missing",
        "import depot",
        "backup plain/copy",
        "init plain/new",
    ] {
        larch.fails(1, line, line.rsplit(' ').next().unwrap());
    }
}

#[test]
fn an_unset_variable_widens_no_range() {
    let larch = Scratch::with_depot();
    for line in ["branch side", "-b side put a 1", "put a 2", "merge side"] {
        larch.ok(line);
    }
    for bounds in ["--from= --to z", "--prefix= --to z", "--from a --to="] {
        larch.fails(4, &format!("resolve --provisional {bounds}"), "--all");
    }
    larch.write("rows.jsonl", r#"{"key":"b","value":"1"}"#);
    larch.fails(2, "import rows.jsonl --replace --prefix --dry-run", "--prefix=--dry-run");
    assert_eq!(larch.ok("count --prefix=--dry-run"), "0");
    assert_eq!(larch.json("conflicts").len(), 1);
}

#[test]
fn a_limit_on_the_size_of_files_fails_a_write_and_no_read() {
    let larch = Scratch::with_depot();
    let (_server, address) = larch.serve("depot");
    ["author", "carrier"].into_iter().for_each(|van| larch.add_van(van, &address));
    for line in ["-C author put lot meadow", "-C author bundle create day", "-C carrier bundle apply day"] {
        larch.ok(line);
    }
    let limited = |line: &str| larch.shell(&format!("ulimit -f 0; larch -C carrier {line}"));
    let read = limited("-b crew/author get lot");
    assert!(read.status.success() && read.stdout.starts_with(b"meadow"), "{read:?}");
    assert_eq!(limited("put lot orchard").status.code(), Some(9));
    larch.ok("-C carrier put lot wood");
    larch.ok("-C carrier verify");
}

#[test]
fn status_says_the_same_over_http() {
    let larch = Scratch::with_depot();
    let served =
        Served::of(larchdb::Replica::open(larch.path("depot")).unwrap(), tempfile::tempdir().unwrap());
    let [mut asked, mut printed] =
        [served.client.ok("GET /v1/status").json(), larch.json("status").remove(0)];
    for status in [&mut asked, &mut printed] {
        status["free_bytes"].take();
    }
    assert_eq!(asked, printed);
    assert!(asked["warnings"].is_array());
}

#[test]
fn a_listing_passes_over_a_name_that_is_deleted_meanwhile() {
    let larch = Scratch::with_depot();
    let depot = larchdb::Replica::open(larch.path("depot")).unwrap();
    let names = Vec::from_iter((0..500).map(|number| format!("tag-{number:03}")));
    names.iter().for_each(|name| _ = depot.tag(name, "main").unwrap());
    // The listing is longer than a pipe holds, so it stops in the middle until it is read.
    let mut listing = larch.command("tag --json").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(listing.stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();
    depot.delete_tag(&names[499]).unwrap();
    assert!(lines.count() >= 498 && listing.wait().unwrap().success());
}
