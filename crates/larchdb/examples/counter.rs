//! Threads count up in transactions, while a watch follows the branch.

use std::time::Duration;

use larchdb::{Branch, KeyRange, Replica};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

fn count_up(branch: &Branch) -> Result {
    for _ in 0..5 {
        branch.transaction(|entries| -> Result {
            let old = entries.get("count")?.unwrap_or("0".into());
            entries.put("count", (str::from_utf8(&old)?.parse::<u32>()? + 1).to_string());
            Ok(())
        })?;
    }
    Ok(())
}

fn main() -> Result {
    let dir = tempfile::tempdir()?;
    let replica = Replica::init(dir.path().join("depot"), "depot-1")?;
    let (main, mut watch) = (replica.branch("main")?, replica.watch("main")?);
    std::thread::scope(|threads| {
        let counters = [(); 4].map(|()| threads.spawn(|| count_up(&main)));
        while let Some(changed) = watch.wait(Duration::from_millis(500))? {
            for update in changed.old.diff(&changed.new, KeyRange::ALL) {
                let update = update?;
                println!("{:?}: {:?} became {:?}", update.key, update.old.value(), update.new.value());
            }
        }
        counters.into_iter().try_for_each(|counter| counter.join().expect("a counter panicked"))
    })?;
    assert_eq!(main.snapshot()?.get("count")?, Some("20".into()));
    Ok(())
}
