//! One thread for the whole process, which does the little that stores need while their program is idle.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;

const EVERY: Duration = Duration::from_secs(1);

struct Chores {
    jobs: BTreeMap<u64, Box<dyn Fn() + Send>>,
    started: u64,
    has_thread: bool,
}

static CHORES: Mutex<Chores> = Mutex::new(Chores { jobs: BTreeMap::new(), started: 0, has_thread: false });

/// Once this has been dropped, so has its job, with all that the job held.
pub struct Chore(u64);

impl Chore {
    pub fn start(job: Box<dyn Fn() + Send>) -> Chore {
        let chores = &mut *CHORES.lock();
        chores.started += 1;
        chores.jobs.insert(chores.started, job);
        // With no thread to be had, the next chore tries again.
        chores.has_thread =
            chores.has_thread || std::thread::Builder::new().name("larch-chores".into()).spawn(run).is_ok();
        Chore(chores.started)
    }
}

impl Drop for Chore {
    fn drop(&mut self) {
        let _job = CHORES.lock().jobs.remove(&self.0);
    }
}

fn run() {
    loop {
        std::thread::sleep(EVERY);
        let mut chores = CHORES.lock();
        if chores.jobs.is_empty() {
            chores.has_thread = false;
            return;
        }
        chores.jobs.values().for_each(|job| job());
    }
}
