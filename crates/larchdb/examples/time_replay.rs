//! Times how a depot merges one key that every crew writes every night, and how a branch bears many pending commits.
//!
//! `time_replay CREWS NIGHTS PENDING` keeps everything in memory, so the times are of the rules alone.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use larchdb::{Environment, Replica};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

fn depot() -> Result<Replica> {
    let disk = Arc::new(larch_store::MemoryDisk::new());
    let environment = Environment {
        disk,
        clock: Arc::new(|| 1 << 30),
        random: Arc::new(|| [7; 32]),
        ..Environment::default()
    };
    Ok(Replica::init_in(environment, Path::new("/depot"), "depot-1")?)
}

fn time<T>(what: &str, work: impl FnOnce() -> larchdb::Result<T>) -> Result<T> {
    let started = Instant::now();
    let result = work()?;
    println!("{what}\t{:.1} ms", started.elapsed().as_secs_f64() * 1e3);
    Ok(result)
}

/// Each night every crew resolves the last night's conflict in its own way.
fn hot_key(crews: usize, nights: usize, by_field: bool) -> Result {
    let (depot, name) = (depot()?, if by_field { "by field" } else { "whole" });
    let (main, mut last) = (depot.branch("main")?, None);
    depot.set_merges_fields(by_field)?;
    main.put("hot", r#"{"owner":"nobody","use":"orchard"}"#)?;
    depot.integrate()?;
    for night in 1..=nights {
        for crew in 0..crews {
            let branch = depot.create_branch(&format!("crew-{crew}"), "main")?.resolving();
            branch.put("hot", format!(r#"{{"owner":"{night}/{crew}","use":"orchard"}}"#))?;
            last = branch.commit("")?;
        }
        for crew in 0..crews {
            let merge = || main.merge(&format!("crew-{crew}"));
            let is_timed = crew + 1 == crews && (night == 1 || night == nights);
            if is_timed {
                time(&format!("{name}: last commit of night {night}"), merge)?
            } else {
                merge()?
            };
            depot.delete_branch(&format!("crew-{crew}"))?;
        }
    }
    let last = last.ok_or("nothing was written")?.short();
    time(&format!("{name}: reverting that commit"), || main.revert(&last)).map(drop)
}

/// Two crews edit their own fields of one record in turn, and each is always one write behind the other.
fn overlapping_edits(count: usize) -> Result {
    let depot = depot()?;
    let main = depot.branch("main")?;
    depot.set_merges_fields(true)?;
    main.put("hot", r#"{"0":0,"1":0}"#)?;
    depot.integrate()?;
    for number in 1..=count {
        let branch = depot.create_branch(&format!("crew-{number}"), "main")?;
        let mut record: serde_json::Value =
            serde_json::from_slice(&branch.snapshot()?.get("hot")?.ok_or("the record is gone")?)?;
        record[(number % 2).to_string()] = number.into();
        branch.put("hot", record.to_string())?;
        let earlier = format!("crew-{}", number - 1);
        if number == count {
            time("the last of the overlapping edits", || main.merge(&earlier))?;
        } else if number > 1 {
            main.merge(&earlier)?;
            depot.delete_branch(&earlier)?;
        }
    }
    Ok(())
}

/// Each key is written twice, and then mainline moves.
fn pending_commits(count: usize) -> Result {
    let depot = depot()?;
    let branch = depot.create_branch("away", "main")?;
    for number in 0..count {
        branch.put(format!("lot/{}", number % count.div_ceil(2)), number.to_string())?;
        if number + 1 == count {
            time("the last of the pending commits", || branch.commit(""))?
        } else {
            branch.commit("")?
        };
    }
    depot.branch("main")?.put("other", "")?;
    depot.integrate()?;
    time("moving them onto a new mainline", || branch.merge("main"))?;
    time("merging them", || depot.branch("main")?.merge("away")).map(drop)
}

fn main() -> Result {
    let numbers: Vec<usize> =
        std::env::args().skip(1).map(|it| it.parse()).collect::<std::result::Result<_, _>>()?;
    let [crews, nights, pending] = numbers[..] else {
        return Err("usage: time_replay CREWS NIGHTS PENDING".into());
    };
    hot_key(crews, nights, false)?;
    hot_key(crews, nights, true)?;
    overlapping_edits(crews * nights)?;
    pending_commits(pending)
}
