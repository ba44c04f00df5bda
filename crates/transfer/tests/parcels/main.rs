//! The shelf and the swarm. Time is simulated, so the durations here do not depend on the machine.

mod bad_peers;
mod crashes;
mod cuts;
mod damage;
mod full_links;
mod many_vans;
mod one_radio;
mod relays;
mod rig;
mod storage;
