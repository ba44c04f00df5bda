//! The addresses behind one `--peer` or one neighbour, and why they cannot be reached.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use itertools::Itertools;
use larch_net::{Dialler, Link};
use larch_trust::SecretKey;
use parking_lot::Mutex;

use crate::sync::{Event, Node};
use crate::{Error, Result};

/// Why the last try of each name and turn failed, since its route last had a link.
type Reasons = Mutex<BTreeMap<(String, usize), String>>;

/// What all of a server's routes share.
#[derive(Clone)]
pub(super) struct Routes {
    node: Node,
    key: SecretKey,
    reasons: Arc<Mutex<Vec<Weak<Reasons>>>>,
}

/// Each address of each name is an alternative of its own, since they may lead to different peers.
#[derive(Default)]
struct Diallers(Mutex<BTreeMap<String, Arc<Dialler>>>);

struct Alternative {
    name: String,
    turn: usize,
    dialler: Arc<Dialler>,
}

impl Diallers {
    /// Every name has its first turn before any has a second.
    fn alternatives(&self, names: Vec<String>) -> Vec<Alternative> {
        let mut diallers = self.0.lock();
        diallers.retain(|name, _| names.contains(name));
        let turns = |name: String| {
            let dialler = diallers.entry(name.clone()).or_insert_with(|| Dialler::new(&name).into()).clone();
            (0..dialler.turns()).map(move |turn| Alternative {
                name: name.clone(),
                turn,
                dialler: dialler.clone(),
            })
        };
        names.into_iter().flat_map(turns).sorted_by_key(|it| it.turn).collect()
    }
}

impl Routes {
    pub fn new(node: Node, key: SecretKey) -> Routes {
        Routes { node, key, reasons: Arc::default() }
    }

    /// A sentence for each address that has failed, of the routes that have no link.
    pub fn delays(&self) -> Vec<String> {
        let routes = Vec::from_iter(self.reasons.lock().iter().filter_map(Weak::upgrade));
        routes.iter().flat_map(|reasons| reasons.lock().clone().into_values()).unique().collect()
    }

    /// Stays linked to one of the `given` names, or of the depots' addresses that `learned` gives at the time.
    pub async fn keep_linked(
        self,
        given: Vec<String>,
        learned: impl Fn(&Node) -> Vec<String>,
    ) -> std::convert::Infallible {
        let (diallers, reasons) = (Diallers::default(), self.add_route());
        let all = || diallers.alternatives([given.clone(), learned(&self.node)].concat());
        let numbered = |number| all().into_iter().nth(number);
        let note = |number, failure: Option<&Error>| match (failure, numbered(number)) {
            (None, _) => reasons.lock().clear(),
            (Some(error), Some(alternative)) => self.note_failure(&reasons, alternative, error),
            (Some(_), None) => {}
        };
        self.node.keep_linked_among(|| all().len(), |number| self.dial(numbered(number), &given), note).await
    }

    fn add_route(&self) -> Arc<Reasons> {
        let (mut all, reasons) = (self.reasons.lock(), Arc::default());
        all.retain(|route| route.strong_count() > 0);
        all.push(Arc::downgrade(&reasons));
        reasons
    }

    async fn dial(&self, alternative: Option<Alternative>, given: &[String]) -> Result<Link> {
        let Alternative { name, turn, dialler } = alternative.ok_or(larch_net::Error::NoOtherAddress)?;
        let link = dialler.dial(turn, &self.key).await?;
        if given.contains(&name) {
            self.node.note_reached(name, &link.peer).await;
        } else if self.node.depot_with(&link.peer).is_none() {
            return Err(Error::Invalid("this is no longer a depot's address".into()));
        }
        Ok(link)
    }

    fn note_failure(&self, reasons: &Reasons, Alternative { name, turn, .. }: Alternative, error: &Error) {
        use larch_net::Error::{Lookup, NoOtherAddress, NotLarch, Unreachable};
        let reason = match error {
            Error::Net(NoOtherAddress) => return drop(reasons.lock().remove(&(name, turn))),
            Error::Net(Lookup { .. } | NotLarch { .. } | Unreachable { .. }) => error.to_string(),
            _ => format!("no link to {name}: {error}"),
        };
        let before = reasons.lock().insert((name.clone(), turn), reason.clone());
        if before.as_ref() != Some(&reason) {
            self.node.report(Event::Unreached { address: name, reason });
        }
    }
}
