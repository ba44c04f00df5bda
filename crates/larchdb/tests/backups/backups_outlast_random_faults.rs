//! Through power cuts, rot and rollbacks, an update that succeeds leaves a whole backup, and none loses what one had.
#![allow(clippy::unwrap_used)]

use std::path::PathBuf;
use std::sync::Arc;

use larch_store::Error::OtherBackup;
use larch_store::{Access, Disk, MemoryDisk};
use larchdb::{Environment, Error, Replica};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::*;

/// One directory of backups, and the keys that it has ever held.
#[derive(Default)]
struct Nightly {
    dir: PathBuf,
    keys: Vec<usize>,
    has_rotted: bool,
    has_parted: bool,
}

impl Nightly {
    fn assert_whole(&self, disk: &MemoryDisk) {
        let environment = Environment { disk: Arc::new(disk.copy()), ..Environment::default() };
        let restored = Replica::open_in(environment, &self.dir).unwrap();
        let verified = restored.verify().unwrap();
        assert!(verified.damaged.is_empty() && verified.attachments.damaged.is_empty());
        let main = main_of(&restored);
        assert!(self.keys.iter().all(|&number| main.get(key(number)).unwrap().is_some()));
        assert_eq!(verified.attachments.sound.count, main.len());
    }
}

fn files_in(disk: &MemoryDisk, dir: impl Into<PathBuf>) -> Vec<(PathBuf, Vec<u8>)> {
    let dir = dir.into();
    let files = disk.files().into_iter().filter(|it| it.starts_with(&dir));
    files.filter_map(|path| disk.read(&path, u64::MAX >> 1).ok().map(|bytes| (path, bytes))).collect()
}

fn roll_back(disk: &MemoryDisk, image: &[(PathBuf, Vec<u8>)]) {
    files_in(disk, "/depot").iter().for_each(|(path, _)| disk.remove(path).unwrap());
    for (path, bytes) in image {
        let file = disk.open(path, Access::Create).unwrap();
        file.write_at(bytes, 0).and_then(|()| file.sync()).unwrap();
    }
}

fn play(seed: u64) {
    let (disk, mut random) = (MemoryDisk::new(), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
    drop(in_memory(&disk));
    let (mut keys, mut image) = (Vec::new(), (Vec::new(), files_in(&disk, "/depot")));
    let mut nightly = Nightly { dir: "/nightly".into(), ..Nightly::default() };
    for step in 0..60 {
        let (depot, action) = (in_memory(&disk), random.random_range(0..16));
        println!("seed {seed}, step {step}: action {action}");
        match action {
            0..5 => {
                home(&depot).attach(key(step), &noise(step, 3000)[..]).unwrap();
                keys.push(step);
            }
            5 => drop(depot.integrate().and_then(|_| depot.gc()).unwrap()),
            6 => {
                drop(depot);
                image = (keys.clone(), files_in(&disk, "/depot"));
            }
            7 => {
                drop(depot);
                let folders = disk.files();
                roll_back(&disk, &image.1);
                folders.iter().for_each(|file| disk.sync_dir(file.parent().unwrap()).unwrap());
                (keys, nightly.has_parted) = (image.0.clone(), true);
            }
            8 if !nightly.keys.is_empty() => {
                let folder = ["segments", "attachments"][random.random_range(0..2)];
                let files = files_in(&disk, nightly.dir.join(folder));
                let Some((path, bytes)) = files.choose(&mut random) else { continue };
                let Some(last) = bytes.iter().rposition(|byte| *byte != 0) else { continue };
                let offset = random.random_range(0..=last as u64);
                if random.random() { disk.flip(path, offset) } else { disk.spoil(path, offset) }.unwrap();
                nightly.has_rotted = true;
            }
            9..12 => {
                disk.power_off_after(random.random_range(0..80));
                drop((depot.update_backup(&nightly.dir), depot));
                disk.crash(seed);
            }
            _ => match depot.update_backup(&nightly.dir) {
                Ok(_) => {
                    nightly.keys.extend(&keys);
                    (nightly.has_rotted, nightly.has_parted) = (false, false);
                }
                Err(error) => {
                    if !nightly.has_rotted {
                        assert!(
                            nightly.has_parted
                                && matches!(error, Error::LastCopy { .. } | Error::Store(OtherBackup(_))),
                            "{error}"
                        );
                        nightly.assert_whole(&disk);
                    }
                    nightly = Nightly { dir: format!("/nightly-{step}").into(), ..Nightly::default() };
                }
            },
        }
        if !nightly.has_rotted && !nightly.keys.is_empty() {
            nightly.assert_whole(&disk);
        }
    }
}

#[test]
fn in_random_histories() {
    (0..std::env::var("SEEDS").map_or(10, |it| it.parse().unwrap())).for_each(play);
}
