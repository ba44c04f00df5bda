//! The one file that hosts share: the scenario, and where each replica lives.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{files, scenario::Scenario, topology::Member};

/// Any free port, for this host alone.
pub(crate) const LOOPBACK: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// A scenario, laid out over hosts.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// What to run.
    pub scenario: Scenario,
    /// By the name that each is given with `--host`.
    pub hosts: BTreeMap<String, HostPlan>,
}

/// One host's share.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostPlan {
    /// Where its replicas and logs go.
    pub dir: PathBuf,
    /// The `larch` program.
    pub larch: PathBuf,
    /// Its replicas, each with the `HOST:PORT` at which other hosts reach it. A lone host needs none, nor does a device.
    pub replicas: BTreeMap<Member, Option<String>>,
}

impl Plan {
    /// Everything on this machine, on ports that the system picks.
    pub fn local(scenario: Scenario, dir: PathBuf, larch: PathBuf) -> Result<Plan> {
        scenario.check()?;
        let replicas = scenario.members().map(|member| (member, None)).collect();
        Ok(Plan { scenario, hosts: [("local".into(), HostPlan { dir, larch, replicas })].into() })
    }

    /// Deals depots, vans and devices out to their hosts in turn. Each host is a copy of `empty`, and counts
    /// its ports up from `first_port`.
    pub fn spread(
        scenario: Scenario,
        [depot_hosts, van_hosts, device_hosts]: [&[String]; 3],
        empty: &HostPlan,
        first_port: u16,
    ) -> Result<Plan> {
        scenario.check()?;
        let mut hosts = BTreeMap::new();
        let names = depot_hosts
            .iter()
            .cycle()
            .take(scenario.depots)
            .chain(van_hosts.iter().cycle().take(scenario.vans))
            .chain(device_hosts.iter().cycle());
        for (member, name) in scenario.members().zip(names) {
            let host = hosts.entry(name.clone()).or_insert_with(|| empty.clone());
            if member.is_device() {
                host.replicas.insert(member, None);
                continue;
            }
            let port = u16::try_from(usize::from(first_port) + host.replicas.len());
            let port = port.context("the ports run out: lower --first-port")?;
            host.replicas.insert(member, Some(format!("{name}:{port}")));
        }
        Ok(Plan { scenario, hosts })
    }

    /// Reads and checks a plan file.
    pub fn read(path: &Path) -> Result<Plan> {
        let plan: Plan = files::read_json(path)?;
        plan.scenario.check()?;
        let mut placed: Vec<_> = plan.hosts.values().flat_map(|host| &host.replicas).collect();
        placed.sort();
        let each_once = placed.iter().map(|(member, _)| **member).eq(plan.scenario.members());
        ensure!(each_once, "the plan must place each of the scenario's replicas on exactly one host");
        for (member, address) in placed {
            let port = address.as_deref().and_then(port_of);
            ensure!(port.is_some() || member.is_device(), "{member} needs an address of the form HOST:PORT");
        }
        Ok(plan)
    }

    /// Where other hosts reach `member`.
    pub fn address(&self, member: Member) -> Option<&str> {
        self.hosts.values().find_map(|host| host.replicas.get(&member)?.as_deref())
    }

    /// What `member` binds: its port on every interface, unless its address names one.
    pub fn bind_address(&self, member: Member) -> SocketAddr {
        let Some(address) = self.address(member) else { return LOOPBACK };
        address.parse().unwrap_or(([0, 0, 0, 0], port_of(address).unwrap_or(0)).into())
    }
}

fn port_of(address: &str) -> Option<u16> {
    address.rsplit_once(':')?.1.parse().ok()
}
