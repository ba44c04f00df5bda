//! Makes a depot with many members and many conflicts, for timing the status page: `crowded_depot DIR MEMBERS CONFLICTS`.
//!
//! Every member is a real replica on a disk in memory. Ten vans edit the same parcels in pairs, and one deletes enough to
//! be held. Then each device joins, saves one key and syncs.

use std::sync::{Arc, mpsc};

use anyhow::{Context, Result};
use larch_store::MemoryDisk;
use larchdb::sync::{CloneOptions, Event, Node, ServeOptions, clone_only_over, clone_over};
use larchdb::{Edit, Environment, Invitation, KeyRange, PolicyChange, Replica, ReviewPolicy, Role};
use tokio::runtime::Runtime;

const PAIRS: usize = 5;
const THREADS: usize = 32;

struct Fleet {
    depot: Replica,
    address: String,
    runtime: Runtime,
}

impl Fleet {
    fn join(&self, invitation: &Invitation, only: Option<&str>) -> Result<Replica> {
        let environment = Environment { disk: Arc::new(MemoryDisk::default()), ..Environment::default() };
        let options = CloneOptions::default();
        let (dir, connect) = ("/van".as_ref(), async |key| Ok(larch_net::dial(&self.address, &key).await?));
        Ok(match only.map(|prefix| KeyRange::prefix(prefix.as_bytes()).into()) {
            Some(only) => self.runtime.block_on(clone_only_over(
                environment,
                dir,
                invitation,
                &only,
                options,
                connect,
            ))?,
            None => self.runtime.block_on(clone_over(environment, dir, invitation, options, connect))?,
        })
    }

    fn deliver(&self, van: &Replica, edits: impl Iterator<Item = Edit>) -> Result<()> {
        van.branch(van.default_branch())?.save(edits)?;
        van.sync(&self.address)?;
        Ok(())
    }
}

fn parcel(number: usize, owner: &str, shift: f64) -> Edit {
    let (x, y) = (-71.1 + (number % 1000) as f64 * 4e-4, 42.3 + (number / 1000) as f64 * 3e-4);
    let ring = [(0.0, 0.0), (3.0, 0.2), (3.2 + shift, 2.0), (1.4, 2.6), (-0.2, 1.8), (0.0, 0.0)];
    let ring =
        ring.map(|(east, north)| format!("[{:.6},{:.6}]", x + east * 1e-4, y + north * 1e-4)).join(",");
    let geometry = format!(r#"{{"coordinates":[[{ring}]],"type":"Polygon"}}"#);
    let value = format!(r#"{{"geometry":{geometry},"properties":{{"owner":"{owner}"}},"type":"Feature"}}"#);
    Edit::put(format!("parcel/{number:07}"), value)
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, dir, members, conflicts] = &arguments[..] else { anyhow::bail!("give DIR MEMBERS CONFLICTS") };
    let (members, conflicts): (usize, usize) = (members.parse()?, conflicts.parse()?);
    let (depot, runtime, (tell, events)) = (Replica::init(dir, "depot-1")?, Runtime::new()?, mpsc::channel());
    let node = Node::new(&depot, Arc::new(move |event| _ = tell.send(event)))?;
    let (serving, listen) = (node.clone(), Some("127.0.0.1:0".into()));
    runtime.spawn(
        async move { serving.serve(&ServeOptions { listen, peers: Vec::new(), discover: None }).await },
    );
    let listening =
        |event| if let Event::Listening { address } = event { Some(address.to_string()) } else { None };
    let fleet = Fleet {
        address: events.into_iter().find_map(listening).context("it did not listen")?,
        depot,
        runtime,
    };

    fleet.depot.review().set_policy(ReviewPolicy::OFF)?;
    fleet.depot.branch("main")?.save((0..conflicts).map(|number| parcel(number, "Ines", 0.0)))?;
    fleet.depot.integrate()?;
    let invite = |name: &str| fleet.depot.invite(name, Role::Van);
    let van = |number| fleet.join(&invite(&format!("van-{number}"))?, None);
    let (vans, careless) = ((1..=2 * PAIRS).map(van).collect::<Result<Vec<_>>>()?, van(2 * PAIRS + 1)?);
    for (index, van) in vans.into_iter().enumerate() {
        let (owner, shift) = if index < 6 { (van.name(), 0.0) } else { ("Ines", index as f64 / 5.0 - 1.1) };
        fleet.deliver(
            &van,
            (index / 2..conflicts).step_by(PAIRS).map(|number| parcel(number, owner, shift)),
        )?;
    }
    fleet.depot.review().set_policy(PolicyChange { deletes: Some(1000), ..PolicyChange::default() })?;
    fleet.deliver(&careless, (0..conflicts / 10).map(|number| Edit::delete(parcel(number, "", 0.0).key)))?;

    // Inviting takes longer with each member that has joined.
    let invitations =
        (0..members).map(|it| invite(&format!("tablet-{it}"))).collect::<Result<Vec<_>, _>>()?;
    let join = |number: usize| {
        let prefix = format!("note/{number:05}/");
        let device = fleet.join(&invitations[number], Some(&prefix))?;
        if number.is_multiple_of(1000) {
            eprintln!("{number} devices");
        }
        fleet.deliver(&device, std::iter::once(Edit::put(prefix + "1", "seen")))
    };
    std::thread::scope(|scope| {
        let share = |first| scope.spawn(move || (first..members).step_by(THREADS).try_for_each(join));
        Vec::from_iter((0..THREADS).map(share))
            .into_iter()
            .try_for_each(|it| it.join().expect("it does not panic"))
    })?;
    Ok(node.save_sightings()?)
}
