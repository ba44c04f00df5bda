//! Runs the real `larch` program in a scratch directory.
#![allow(dead_code, clippy::unwrap_used)]

mod editing;

use std::io::{BufRead, BufReader, Lines};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, ExitStatus, Output, Stdio};

use serde_json::Value;

pub struct Scratch(tempfile::TempDir);

impl Scratch {
    pub fn new() -> Scratch {
        Scratch(tempfile::tempdir().unwrap())
    }

    /// With a depot in `depot`, which commands use unless they have `-C`.
    pub fn with_depot() -> Scratch {
        let scratch = Scratch::new();
        scratch.ok("init depot --name depot-1");
        scratch
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.path(name), contents).unwrap();
    }

    /// Arguments are split at spaces.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_larch"));
        command.args(line.split(' ')).current_dir(self.0.path()).stdin(Stdio::null());
        command.env("LARCH_DIR", "depot").env_remove("LARCH_BRANCH");
        command
    }

    /// Runs a shell script that has `larch` on its path.
    pub fn shell(&self, script: &str) -> Output {
        let programs = std::path::Path::new(env!("CARGO_BIN_EXE_larch")).parent().unwrap();
        let path = format!("{}:{}", programs.display(), std::env::var("PATH").unwrap());
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).env("PATH", path).env_remove("LARCH_DIR").env_remove("LARCH_BRANCH");
        shell.current_dir(self.0.path()).output().unwrap()
    }

    /// Standard output and standard error of a command that must end with `code`.
    #[track_caller]
    pub fn exits(&self, code: i32, line: &str) -> (String, String) {
        let output = self.command(line).output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|text| String::from_utf8_lossy(&text).into_owned());
        assert_eq!(output.status.code(), Some(code), "larch {line}\n{stdout}{stderr}");
        (stdout, stderr)
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.exits(0, line).0.trim_end().into()
    }

    #[track_caller]
    pub fn fails(&self, code: i32, line: &str, words: &str) {
        let (_, message) = self.exits(code, line);
        assert!(message.contains(words), "larch {line}: {words:?} is not in: {message}");
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Vec<Value> {
        self.ok(&format!("{line} --json")).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// The most resident memory, in MiB, of a command that must succeed, with a van's four threads.
    #[track_caller]
    pub fn peak_mib(&self, line: &str) -> u64 {
        let (status, peak) = finish_with_peak_mib(self.command(line));
        assert!(status.success() && peak > 0, "larch {line}");
        peak
    }

    pub fn start(&self, line: &str) -> Running {
        Running::of(self.command(line))
    }

    /// [`start`](Scratch::start), with a hard limit on open files.
    pub fn start_with_files(&self, files: u32, line: &str) -> Running {
        let (mut shell, script) =
            (Command::new("sh"), format!("ulimit -n {files} && exec \"$0\" -C depot {line}"));
        shell.args(["-c", &script, env!("CARGO_BIN_EXE_larch")]).current_dir(self.0.path());
        Running::of(shell)
    }

    /// Serves `dir` on a free port, and gives the address.
    pub fn serve(&self, dir: &str) -> (Running, String) {
        let mut server = self.start(&format!("-C {dir} serve --listen 127.0.0.1:0 --json"));
        let address = server.until(|line| line["event"] == "listening")["address"].as_str().unwrap().into();
        (server, address)
    }

    /// Clones the depot at `address` into a van of that name.
    pub fn add_van(&self, name: &str, address: &str) {
        self.write("invitation", self.ok(&format!("invite {name}")));
        self.ok(&format!("clone {address} {name} --invite invitation"));
    }
}

/// A command that prints JSON lines until it is stopped or dropped.
pub struct Running {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

/// Runs a command with a van's four threads, and gives how it ended and its most resident memory, in MiB.
pub fn finish_with_peak_mib(mut command: Command) -> (ExitStatus, u64) {
    let mut child = command.env("RAYON_NUM_THREADS", "4").stdout(Stdio::null()).spawn().unwrap();
    let mut peak = 0;
    while child.try_wait().unwrap().is_none() {
        peak = peak_mib_of(&child).unwrap_or(peak);
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
    (child.wait().unwrap(), peak)
}

fn peak_mib_of(child: &Child) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<u64>().unwrap() >> 10)
}

impl Running {
    /// The most resident memory so far, in MiB.
    pub fn peak_mib(&self) -> u64 {
        peak_mib_of(&self.child).unwrap()
    }

    pub fn of(mut command: Command) -> Running {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        Running { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn until(&mut self, is_wanted: impl Fn(&Value) -> bool) -> Value {
        self.lines.by_ref().map(|line| serde_json::from_str(&line.unwrap()).unwrap()).find(is_wanted).unwrap()
    }

    pub fn signal(&self, name: &str) {
        let kill = format!("kill -{name} {}", self.child.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
        // `kill` returns at once, and a process runs on until each of its threads has had a turn to stop.
        let is_running = |thread: std::fs::DirEntry| {
            std::fs::read_to_string(thread.path().join("status")).is_ok_and(|it| !it.contains("(stopped)"))
        };
        let threads = || std::fs::read_dir(format!("/proc/{}/task", self.child.id())).unwrap().flatten();
        while name == "STOP" && threads().any(is_running) {
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    }

    pub fn terminate(mut self) -> ExitStatus {
        self.signal("TERM");
        self.child.wait().unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
