//! A depot and two vans in one process: both crews edit one parcel, and one resolves the conflict.

use larchdb::sync::{CloneOptions, ServeOptions};
use larchdb::{Choice, KeyRange, Replica, Role};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let dir = tempfile::tempdir()?;
    let depot = Replica::init(dir.path().join("depot"), "depot-1")?;
    depot.branch("main")?.put("parcel/1", "orchard")?;
    let server = depot.serve(ServeOptions { listen: Some("127.0.0.1:0".into()), ..Default::default() })?;
    let address = server.address().ok_or("not listening")?.to_string();

    let mut vans = Vec::new();
    for (name, finding) in [("van-1", "vineyard"), ("van-2", "pasture")] {
        let invitation = depot.invite(name, Role::Van)?;
        let van = Replica::clone_from(&address, dir.path().join(name), &invitation, CloneOptions::default())?;
        van.branch(van.default_branch())?.put("parcel/1", finding)?;
        vans.push(van);
    }
    for van in &vans {
        let synced = van.sync(&address)?;
        println!("{} synced, receiving {} bytes", van.name(), synced.traffic.received);
    }

    let crew = vans[1].branch("crew/van-2")?;
    for conflict in crew.snapshot()?.conflicts(KeyRange::ALL) {
        println!("{:?}", conflict?);
    }
    crew.resolve(KeyRange::ALL, &Choice::Author("van-2".into()))?;
    for van in vans.iter().rev() {
        van.sync(&address)?;
        let main = van.snapshot("main")?;
        println!("{} has {:?} under root {}", van.name(), main.state("parcel/1")?, main.root());
    }
    Ok(())
}
