//! Slowing one server's disk, with a small library that is built on the spot and preloaded.

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, ensure};

pub struct SlowDisk {
    library: PathBuf,
    switch: PathBuf,
    each_call: Duration,
}

impl SlowDisk {
    /// It is not slow yet.
    pub fn build_in(dir: &Path, each_call: Duration) -> Result<SlowDisk> {
        let [source, library, switch] =
            ["slow_disk.c", "slow_disk.so", "disk-is-slow"].map(|it| dir.join(it));
        fs::write(&source, include_str!("slow_disk.c"))?;
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o"]).args([&library, &source]).arg("-ldl");
        ensure!(compiler.status().context("slow-disk needs `cc`")?.success(), "cannot build the slow disk");
        _ = fs::remove_file(&switch);
        Ok(SlowDisk { library, switch, each_call })
    }

    pub fn environment(&self) -> Vec<(&'static str, OsString)> {
        vec![
            ("LD_PRELOAD", self.library.clone().into()),
            ("SLOW_DISK_SWITCH", self.switch.clone().into()),
            ("SLOW_DISK_MICROSECONDS", self.each_call.as_micros().to_string().into()),
        ]
    }

    pub fn begin(&self) -> Result<()> {
        Ok(fs::write(&self.switch, "")?)
    }

    pub fn end(&self) -> Result<()> {
        Ok(fs::remove_file(&self.switch)?)
    }
}
