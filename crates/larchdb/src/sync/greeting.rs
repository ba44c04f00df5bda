//! The start of a link: showing certificates, or redeeming an invitation.

use std::sync::Arc;
use std::time::Duration;

use larch_net::{Caller, Incoming, Link};
use larch_trust::{Comparison, Fact, PublicKey, Refusal};
use tokio::time::timeout;

use super::conversation::next_known;
use super::message::{ABILITIES, Hello, Notice, PROTOCOL, Request, Welcome, tell};
use super::peer::{Peer, Told};
use super::{Event, Node};
use crate::encoding::{decode, encode};
use crate::{Error, Result};

const GREETING_DEADLINE: Duration = Duration::from_secs(60);
/// What a stranger may send before it is admitted.
const GREETING_BYTES: u64 = 64 << 10;

impl Node {
    pub(super) async fn greet(&self, link: &mut Link) -> Result<Arc<Peer>> {
        link.caller.ration(Some(GREETING_BYTES));
        let greeted = timeout(GREETING_DEADLINE, self.exchange_hellos(link)).await;
        let greeted = greeted.unwrap_or_else(|_| Err(Error::Peer("the peer did not say who it is".into())));
        greeted.inspect_err(|error| self.explain_refusal(&link.caller, error))
    }

    pub(super) fn explain_refusal(&self, caller: &Caller, error: &Error) {
        if let Error::Refused(refusal) = error {
            tell(caller, &Notice::Refused(refusal.clone()));
            self.report_failure("admitting a peer", error);
        }
    }

    async fn exchange_hellos(&self, link: &mut Link) -> Result<Arc<Peer>> {
        self.refresh().await?;
        let view = self.view();
        if view.links.is_paused {
            tell(&link.caller, &Notice::Paused);
            return Err(Error::Paused);
        }
        let identity = self.work(|node| node.replica.identity(&node.replica.session()?)).await?;
        let comparisons = [false, true].map(|all| Comparison::new(&view.roster, all));
        let facts = comparisons.each_ref().map(Comparison::outline);
        let (ruling, clock) = (view.roster.ruling().map(|it| it.rank()), self.replica.now());
        let copy_check = view.branch.and_then(|branch| branch.copy_check);
        let hello = Hello {
            certificate: identity.certificate.clone(),
            facts,
            ruling,
            clock,
            copy_check,
            is_brief: self.is_brief,
            abilities: ABILITIES.iter().map(|&name| name.into()).collect(),
        };
        tell(&link.caller, &Notice::Hello(PROTOCOL, encode(&hello)));

        let Hello { certificate, facts: mut their_facts, ruling, clock, copy_check, is_brief, abilities } =
            self.hear_hello(link).await?;
        if ruling != view.roster.ruling().map(|it| it.rank()) {
            view.roster.authenticate(&certificate, link.peer)?;
            self.swap_rulings(link, &view.roster, ruling).await?;
        }
        let now = self.replica.time_for_expiry(&identity.certificate, Some(clock));
        self.view().roster.admit(&certificate, link.peer, now)?;
        if link.peer == identity.key.public() {
            return Err(Error::Invalid("the peer is this replica itself, or a copy of it".into()));
        }
        link.caller.ration(None);

        let both_depots = self.replica.is_depot() && certificate.require_depot().is_ok();
        let [for_vans, of_all] = comparisons;
        let ours = (&*view.roster, if both_depots { of_all } else { for_vans });
        let outline = std::mem::take(&mut their_facts[usize::from(both_depots)]);
        let facts = self.compare_rosters(link, &certificate, ours, outline).await?;
        let theirs = certificate.clone();
        let (renewed, twin) = self
            .write(move |node| {
                if node.view().roster.member(&theirs.key()).is_none() {
                    node.replica.learn(vec![Fact::Admitted(theirs.clone())])?;
                }
                let session = node.replica.session()?;
                let twin = copy_check.map(|check| check.answer(&session, theirs.name())).transpose()?;
                Ok((node.replica.renew(&theirs)?, twin.flatten()))
            })
            .await?;
        if let Some(renewed) = renewed {
            tell(&link.caller, &Notice::Renewed(renewed));
        }
        let told = Told { facts, twin, ..Told::default() };
        Ok(Arc::new(Peer::new(certificate, link.caller.clone(), is_brief, abilities, told)))
    }

    async fn hear_hello(&self, link: &mut Link) -> Result<Hello> {
        // A stranger gets one try at an invitation on a link, since each takes a lock and a line in the log.
        for may_join in [true, false] {
            let Incoming { body, reply, .. } = next_known(link).await?;
            let Some(reply) = reply.filter(|_| may_join) else { return self.read_hello(&body) };
            let Request::Join { secret } = decode(&body)? else { return Err(no_hello()) };
            let welcome = self.welcome(secret, link.peer).await?;
            if let Err(refusal) = &welcome {
                self.report(Event::Refused { reason: refusal.to_string() });
            }
            reply.send(Ok(encode(&welcome)));
        }
        Err(no_hello())
    }

    fn read_hello(&self, body: &[u8]) -> Result<Hello> {
        match decode(body)? {
            Notice::Hello(PROTOCOL, hello) => decode(&hello),
            Notice::Hello(other, _) => {
                let reason = format!(
                    "the peer speaks protocol {other} and this replica {PROTOCOL}; upgrade the older one"
                );
                self.report(Event::Refused { reason: reason.clone() });
                Err(Error::Peer(reason))
            }
            Notice::Refused(refusal) => Err(refusal.into()),
            Notice::Paused => Err(super::orders::peer_is_paused()),
            _ => Err(no_hello()),
        }
    }

    async fn welcome(&self, secret: [u8; 32], key: PublicKey) -> Result<Result<Welcome, Refusal>> {
        match self.write(move |node| node.replica.redeem(&secret, key)).await {
            Ok(certificate) => {
                let facts = self.view().roster.facts().filter(|fact| fact.for_vans()).cloned().collect();
                let recovery = self.work(|node| node.replica.recovery()).await?;
                Ok(Ok(Welcome { certificate, facts, recovery }))
            }
            Err(Error::Refused(refusal)) => Ok(Err(refusal)),
            Err(error) => Err(error),
        }
    }
}

fn no_hello() -> Error {
    Error::Malformed("message: it came before a greeting".into())
}
