//! Finding a name's addresses, however slow the name servers are.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

/// The system's resolver waits 5 s for each dead server, so an answer tends to come just after a multiple of that.
const DEADLINE: Duration = Duration::from_secs(22);
/// After this long the last answer is used, if there is one.
const FRESH_ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// The addresses of a `host:port`. Unlike the standard library it takes a zone's name, as in `[fe80::1%eth0]:7400`.
/// It blocks.
pub fn resolve(name: &str) -> io::Result<Vec<SocketAddr>> {
    let bracketed = name.strip_prefix('[').and_then(|rest| rest.rsplit_once("]:"));
    match bracketed.map(|(host, port)| (host, port.parse())) {
        Some((host, Ok(port))) => (host, port).to_socket_addrs().map(Vec::from_iter).map_err(|_| {
            io::Error::other(
                "this is not an IPv6 address, or its zone is no network interface of this machine",
            )
        }),
        _ => name.to_socket_addrs().map(Vec::from_iter),
    }
}

/// One name's lookups. Only one runs at a time, and an answer that comes too late serves the next dial.
pub struct Lookup {
    /// `None` for an address in numbers.
    resolver: Option<Arc<Resolver>>,
    known: watch::Sender<Known>,
}

type Resolver = dyn Fn() -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct Known {
    addresses: Vec<SocketAddr>,
    failure: Option<String>,
    is_looking: bool,
}

impl Lookup {
    pub fn of(name: String) -> Lookup {
        let Ok(address) = name.parse() else { return Lookup::by(move || resolve(&name)) };
        Lookup {
            resolver: None,
            known: watch::Sender::new(Known { addresses: vec![address], ..Known::default() }),
        }
    }

    pub fn by(resolver: impl Fn() -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Lookup {
        Lookup { resolver: Some(Arc::new(resolver)), known: watch::Sender::default() }
    }

    pub fn count(&self) -> usize {
        self.known.borrow().addresses.len()
    }

    /// The error says why there are none.
    pub async fn addresses(&self) -> Result<Vec<SocketAddr>, String> {
        self.start();
        let patience = if self.count() == 0 { DEADLINE } else { FRESH_ANSWER_WITHIN };
        _ = timeout(patience, self.known.subscribe().wait_for(|known| !known.is_looking)).await;
        let known = self.known.borrow();
        if known.addresses.is_empty() {
            return Err(known.failure.clone().unwrap_or("no name server answered in time".into()));
        }
        Ok(known.addresses.clone())
    }

    /// A lookup cannot be cancelled, and a runtime waits for its own blocking threads when it ends.
    fn start(&self) {
        let Some(resolver) = self.resolver.clone() else { return };
        if !self.known.send_if_modified(|known| !std::mem::replace(&mut known.is_looking, true)) {
            return;
        }
        let known = self.known.clone();
        let look = move || {
            let found = resolver();
            known.send_modify(|known| known.take(found));
        };
        if let Err(error) = std::thread::Builder::new().name("lookup".into()).spawn(look) {
            self.known.send_modify(|known| known.take(Err(error)));
        }
    }
}

impl Known {
    fn take(&mut self, found: io::Result<Vec<SocketAddr>>) {
        self.is_looking = false;
        match found {
            Ok(addresses) => self.addresses = alternating(addresses),
            Err(error) => self.failure = Some(error.to_string()),
        }
    }
}

/// Keeps the resolver's order within each family, but takes the families in turn, since one may be broken throughout.
fn alternating(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut seen = [0, 0];
    let turn = |address: SocketAddr| {
        let family = usize::from(address.is_ipv6());
        seen[family] += 1;
        (seen[family], address)
    };
    let mut turns = Vec::from_iter(addresses.into_iter().map(turn));
    turns.sort_by_key(|(turn, _)| *turn);
    turns.into_iter().map(|(_, address)| address).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use parking_lot::Mutex;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_late_answer_serves_later_dials_while_the_resolver_hangs_or_fails() {
        let (answer, answers) = mpsc::channel();
        let answers = Mutex::new(answers);
        let lookup = Lookup::by(move || answers.lock().recv().map_err(io::Error::other)?);
        let (depot, started) = (vec!["127.0.0.1:1".parse().unwrap()], Instant::now());
        assert_eq!(lookup.addresses().await.unwrap_err(), "no name server answered in time");
        assert_eq!(started.elapsed(), DEADLINE);
        for found in [Ok(depot.clone()), Err(io::Error::other("try again"))] {
            answer.send(found).unwrap();
            lookup.known.subscribe().wait_for(|known| !known.is_looking).await.unwrap();
            let started = Instant::now();
            assert_eq!(lookup.addresses().await.unwrap(), depot);
            assert_eq!(started.elapsed(), FRESH_ANSWER_WITHIN);
        }
    }

    #[test]
    fn a_zone_is_known_by_its_name_or_its_number() {
        for name in ["[fe80::2%lo]:7400", "[fe80::2%1]:7400"] {
            assert_eq!(resolve(name).unwrap(), ["[fe80::2%1]:7400".parse().unwrap()]);
        }
        assert!(resolve("[fe80::2%no-such]:7400").unwrap_err().to_string().contains("interface"));
    }

    #[test]
    fn families_take_turns() {
        let parse = |all: [&str; 4]| all.map(|it| it.parse().unwrap()).to_vec();
        assert_eq!(
            alternating(parse(["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:4"])),
            parse(["[::1]:1", "127.0.0.1:4", "[::1]:2", "[::1]:3"])
        );
    }
}
