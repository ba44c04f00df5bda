//! A member van that signs and says whatever a test wants.

use larch_core::replica::commits::Commits;
use larch_core::replica::held;
use larch_history::{Change, Commit, CommitId, HeldCommit};
use larch_net::{Incoming, Link, Listener, dial};
use larch_records::encoding::encode;
use larch_store::{Batch, Session};
use larch_trust::SecretKey;

use super::support::home;
use crate::sync::link::message::{Hello, News, Notice, PROTOCOL, tell};
use crate::{Replica, Result, tables};

/// Seals the van's saves, and puts in that commit's place one that `alter` has changed.
pub fn forge(van: &Replica, alter: impl FnOnce(&Session, &mut HeldCommit) -> Result<()>) -> CommitId {
    let honest = home(van).commit("").unwrap().unwrap();
    let (session, mut batch) = (van.session().unwrap(), Batch::default());
    let mut held = held(&session, honest).unwrap();
    alter(&session, &mut held).unwrap();
    held.commit.change = Change::digest(&held.change.roots());
    if !van.scope().is_partial().unwrap() {
        held.commit.ledger = held.ledger.hash();
    }
    held.commit.marks = Commit::root_of_marks(held.marks);
    held.id = held.commit.id();
    held.signature = held.commit.sign(&van.identity(&session).unwrap());

    let name = van.default_branch().to_owned();
    let mainline = tables::BRANCHES.get(&session, &name).unwrap().unwrap().mainline;
    tables::BRANCHES.forged().set(&mut batch, &name, &larch_history::BranchHead::at(mainline));
    Commits::discard(&mut batch, honest);
    Commits::store(&mut batch, &held);
    Commits::share(&mut batch, held.id);
    session.commit(batch).unwrap();
    held.id
}

/// A link on which a member has said hello, and then does only what it is told.
pub struct Rogue {
    pub link: Link,
    pub runtime: tokio::runtime::Runtime,
}

impl Rogue {
    pub fn connect(van: &Replica, address: &str) -> Rogue {
        Rogue::greet(van, async |key| dial(address, key).await.unwrap())
    }

    /// Takes the first call at the address that it gives to `on_listening`.
    pub fn accept(member: &Replica, on_listening: impl FnOnce(String)) -> Rogue {
        Rogue::greet(member, async |key| {
            let listener = Listener::bind("127.0.0.1:0", key).await.unwrap();
            on_listening(listener.local_addr().to_string());
            listener.accept().await.unwrap()
        })
    }

    fn greet(van: &Replica, open: impl AsyncFnOnce(&SecretKey) -> Link) -> Rogue {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let (runtime, identity) = (runtime.unwrap(), van.identity(&van.session().unwrap()).unwrap());
        let link = runtime.block_on(open(&identity.key));
        let hello =
            Hello { facts: Default::default(), clock: 0, is_brief: false, ..super::messages::hello(van) };
        tell(&link.caller, &Notice::Hello(PROTOCOL, encode(&hello)));
        tell(&link.caller, &Notice::Facts { page: Vec::new(), has_more: false });
        Rogue { link, runtime }
    }

    pub fn say(&self, news: News) {
        tell(&self.link.caller, &Notice::News(Box::new(news)));
    }

    /// The next thing that it is asked. That stays unanswered for as long as it is kept.
    pub fn next_request(&mut self) -> Incoming {
        self.await_request_or_end().unwrap()
    }

    /// `None` if the link ends first.
    pub fn await_request_or_end(&mut self) -> Option<Incoming> {
        std::iter::from_fn(|| self.runtime.block_on(self.link.incoming.recv()))
            .find(|incoming| incoming.reply.is_some())
    }
}
