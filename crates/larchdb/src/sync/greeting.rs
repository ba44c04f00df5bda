//! The start of a link: showing certificates, or redeeming an invitation.

use std::sync::Arc;
use std::time::Duration;

use larch_net::{Caller, Incoming, Link};
use larch_trust::{Certificate, Comparison, Fact, PublicKey, Refusal, Role};
use tokio::time::timeout;

use super::conversation::next_known;
use super::message::{ABILITIES, FACT_PAGES, Hello, Notice, PROTOCOL, Request, Welcome, tell};
use super::peer::{Peer, Told};
use super::roster_news::Ruled;
use super::{Event, Node};
use crate::encoding::{decode, encode};
use crate::{Error, Result};

const GREETING_DEADLINE: Duration = Duration::from_secs(60);
/// What a stranger may send before it is admitted.
const GREETING_BYTES: u64 = 64 << 10;

struct Greeted {
    peer: Arc<Peer>,
    /// Whether the rosters differ, and both ends can swap facts in pages. Otherwise the first news carries them.
    has_pages: bool,
    renewed: Option<Certificate>,
}

impl Node {
    pub(super) async fn greet(&self, link: &mut Link) -> Result<Arc<Peer>> {
        link.caller.ration(Some(GREETING_BYTES));
        let greeted = timeout(GREETING_DEADLINE, self.exchange_hellos(link)).await;
        let greeted = greeted.unwrap_or_else(|_| Err(Error::Peer("the peer did not say who it is".into())));
        // This may take long, but only with a member, and every page is progress.
        let swapped = async {
            let Greeted { peer, has_pages, renewed } = greeted?;
            if has_pages {
                self.swap_facts(link, &peer).await?;
            }
            if let Some(renewed) = renewed {
                tell(&link.caller, &Notice::Renewed(renewed));
            }
            Ok(peer)
        };
        swapped.await.inspect_err(|error| self.explain_refusal(&link.caller, error))
    }

    pub(super) fn explain_refusal(&self, caller: &Caller, error: &Error) {
        if let Error::Refused(refusal) = error {
            tell(caller, &Notice::Refused(refusal.clone()));
            self.report_failure("admitting a peer", error);
        }
    }

    async fn exchange_hellos(&self, link: &mut Link) -> Result<Greeted> {
        self.refresh().await?;
        let view = self.view();
        if view.links.is_paused {
            tell(&link.caller, &Notice::Paused);
            return Err(Error::Paused);
        }
        let identity = self.work(|node| node.replica.identity(&node.replica.session()?)).await?;
        let comparisons = [false, true].map(|all| Comparison::new(&view.roster, all));
        let facts = comparisons.each_ref().map(Comparison::outline);
        let (ruled, clock) = (Ruled::of(&view.roster), self.replica.now());
        let copy_check = view.branch.and_then(|branch| branch.copy_check);
        let hello = Hello {
            certificate: identity.certificate.clone(),
            facts,
            ruling: ruled.rank,
            ruling_keys: ruled.keys,
            clock,
            copy_check,
            is_brief: self.is_brief,
            abilities: ABILITIES.iter().map(|&name| name.into()).collect(),
        };
        tell(&link.caller, &Notice::Hello(PROTOCOL, encode(&hello)));

        let Hello {
            certificate,
            facts: mut their_facts,
            ruling,
            ruling_keys,
            clock,
            copy_check,
            is_brief,
            abilities,
        } = self.hear_hello(link).await?;
        if ruling != ruled.rank {
            view.roster.authenticate(&certificate, link.peer)?;
            self.swap_rulings(link, &view.roster, Ruled { rank: ruling, keys: ruling_keys }).await?;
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
        let has_pages = abilities.contains(FACT_PAGES) && outline != ours.1.outline();
        let facts = self.compare_rosters(link, &certificate, ours, outline).await?;
        let theirs = certificate.clone();
        let (renewed, twin) = self
            .write(move |node| {
                let session = node.replica.session()?;
                let twin = copy_check.map(|check| check.answer(&session, theirs.name())).transpose()?;
                Ok((node.replica.renew(&theirs)?, twin.flatten()))
            })
            .await?;
        let told = Told { facts, twin, ..Told::default() };
        let peer = Peer::new(certificate, link.caller.clone(), is_brief, abilities, told);
        Ok(Greeted { peer: Arc::new(peer), has_pages, renewed })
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
                // These say which depots to believe. The rest have no bound, and follow in pages.
                let roster = self.view().roster.clone();
                let of_depots =
                    roster.facts().filter(|fact| fact.subject().is_some_and(|it| it.role() == Role::Depot));
                let facts = of_depots.cloned().chain(roster.ruling().cloned().map(Fact::Ruled)).collect();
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
