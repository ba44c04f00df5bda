//! The start of a link: showing certificates, or redeeming an invitation.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::members::hold::held_off_by;
use larch_core::replica::rescue::unless_damaged;
use larch_net::{Caller, Incoming, Link};
use larch_records::encoding::{decode, encode};
use larch_trust::{Certificate, Comparison, Fact, PublicKey, Refusal, Roster};
use tokio::time::timeout;

use crate::sync::link::conversation::next_known;
use crate::sync::link::message::{AttachmentStock, Hello, Notice, PROTOCOL, Profile, Request, Welcome, tell};
use crate::sync::link::peer::{Peer, Told};
use crate::sync::link::roster_news::Ruled;
use crate::sync::{Event, Node};
use crate::{Error, Result};

const GREETING_DEADLINE: Duration = Duration::from_secs(60);
/// What a stranger may send before it is admitted.
const GREETING_BYTES: u64 = 64 << 10;
const JOIN_OF_PROTOCOL_2: u16 = 1;

struct Greeted {
    peer: Arc<Peer>,
    rosters_differ: bool,
}

/// Whether a link passes this replica's facts on. If not, it gives no news of its work either.
#[derive(Clone, Copy, PartialEq)]
pub enum Facts {
    Told,
    Withheld,
}

impl Node {
    pub(in crate::sync) async fn greet(&self, link: &mut Link) -> Result<Arc<Peer>> {
        self.greet_with(link, Facts::Told).await
    }

    pub(super) async fn greet_with(&self, link: &mut Link, own: Facts) -> Result<Arc<Peer>> {
        link.caller.ration(Some(GREETING_BYTES));
        let greeted = timeout(GREETING_DEADLINE, self.exchange_hellos(link, own)).await;
        let greeted = greeted.unwrap_or_else(|_| Err(Error::Peer("the peer did not say who it is".into())));
        // This may take long, but only with a member, and every page is progress.
        let swapped = async {
            let Greeted { peer, rosters_differ } = greeted?;
            if rosters_differ {
                self.swap_facts(link, &peer).await?;
            }
            self.let_in(&peer).await?;
            Ok(peer)
        };
        swapped.await.inspect_err(|error| self.explain_refusal(&link.caller, error))
    }

    /// The last word on a peer, which has to wait for its facts.
    async fn let_in(&self, peer: &Arc<Peer>) -> Result<()> {
        let judged = peer.clone();
        let judge = move |node: &Node| {
            let (replica, theirs) = (&node.replica, &judged.certificate);
            replica.vet(theirs)?;
            node.note_run_of(&judged);
            let is_held_off = replica.is_held(&replica.session()?)?;
            Ok((is_held_off, if is_held_off { None } else { replica.renew(theirs)? }))
        };
        let (is_held_off, renewed) = self.write(judge).await?;
        if is_held_off {
            tell(&peer.caller, &Notice::HeldOff);
            let error = held_off_by(self.replica.name());
            self.report(Event::Refused { reason: format!("{}: {error}", peer.name()) });
            return Err(error);
        }
        renewed.into_iter().for_each(|renewed| tell(&peer.caller, &Notice::Renewed(renewed)));
        Ok(())
    }

    pub(in crate::sync) fn explain_refusal(&self, caller: &Caller, error: &Error) {
        if let Error::Refused(refusal) = error {
            tell(caller, &Notice::Refused(refusal.clone()));
            self.report_failure("admitting a peer", error);
        }
    }

    async fn exchange_hellos(&self, link: &mut Link, own: Facts) -> Result<Greeted> {
        self.refresh().await?;
        let view = self.view();
        if view.links.is_paused {
            tell(&link.caller, &Notice::Paused);
            return Err(Error::Paused);
        }
        let their_key = link.peer;
        let read = move |node: &Node| -> Result<_> {
            let identity = node.replica.identity(&node.replica.session()?)?;
            Ok((identity, unless_damaged(node.replica.kept_for(their_key))?.flatten()))
        };
        let (identity, keepsake) = self.work(read).await?;
        let comparisons = [false, true].map(|all| Comparison::new(&view.roster, all));
        let facts = comparisons.each_ref().map(Comparison::outline);
        let with_ruling = match own {
            Facts::Told => view.roster.clone(),
            Facts::Withheld => Arc::new(Roster::new(view.roster.fleet())),
        };
        let (ruled, clock) = (Ruled::of(&with_ruling), self.replica.now());
        let is_device = self.slicing.is_device();
        let attachments = if view.attachments.owed > 0 {
            AttachmentStock::Owes
        } else if view.attachments != Default::default() {
            AttachmentStock::Keeps
        } else {
            AttachmentStock::Empty
        };
        let run = if self.replica.is_depot() { self.depot_runs.own } else { 0 };
        let hello = Hello {
            certificate: identity.certificate.clone(),
            facts,
            ruling: ruled.rank,
            ruling_keys: ruled.keys,
            keepsake,
            clock,
            is_brief: self.is_brief,
            profile: Profile { is_device, attachments, version: env!("CARGO_PKG_VERSION").into(), run },
        };
        tell(&link.caller, &Notice::Hello(PROTOCOL, encode(&hello)));

        let Hello {
            certificate,
            facts: mut their_facts,
            ruling,
            ruling_keys,
            keepsake,
            clock,
            is_brief,
            profile,
        } = self.hear_hello(link).await?;
        if ruling != ruled.rank {
            view.roster.authenticate(&certificate, link.peer)?;
            self.swap_rulings(link, &with_ruling, Ruled { rank: ruling, keys: ruling_keys }).await?;
        }
        let now = self.replica.time_for_expiry(&identity.certificate, Some(clock));
        let roster = self.view().roster.clone();
        roster.admit(&certificate, link.peer, now).inspect_err(|_| {
            if roster.is_retired(link.peer) {
                tell(&link.caller, &Notice::KeyRetired);
            }
        })?;
        if link.peer == identity.key.public() {
            return Err(Error::Invalid("the peer is this replica itself, or a copy of it".into()));
        }
        link.caller.ration(None);

        let both_depots = self.replica.is_depot() && certificate.require_depot().is_ok();
        let [for_vans, of_all] = comparisons;
        let ours = (&*view.roster, if both_depots { of_all } else { for_vans });
        let outline = std::mem::take(&mut their_facts[usize::from(both_depots)]);
        let rosters_differ = outline != ours.1.outline();
        let mut facts = self.compare_rosters(link, &certificate, ours, outline).await?;
        if own == Facts::Withheld {
            facts.withhold();
        }
        self.write(move |node| {
            keepsake.map(|it| unless_damaged(node.replica.notice_lost_keepsake(it))).transpose()
        })
        .await?;
        let told =
            Told { facts, is_device, certificate: Some(identity.certificate.clone()), ..Told::default() };
        let peer = Peer::new(certificate, link.caller.clone(), is_brief, profile, told);
        if is_device {
            crate::sync::device::require_server(&peer)?;
        }
        Ok(Greeted { peer: Arc::new(peer), rosters_differ })
    }

    async fn hear_hello(&self, link: &mut Link) -> Result<Hello> {
        // A stranger gets one try at an invitation on a link, since each takes a lock and a line in the log.
        for may_join in [true, false] {
            let Incoming { body, reply, .. } = next_known(link).await?;
            let Some(reply) = reply.filter(|_| may_join) else { return self.read_hello(&body) };
            if Request::unknown_in(&body) == Some(JOIN_OF_PROTOCOL_2) {
                return Err(self.refuse_join(reply, 2));
            }
            let Request::Join { secret, protocol, old } = decode(&body)? else { return Err(no_hello()) };
            if protocol != PROTOCOL {
                return Err(self.refuse_join(reply, protocol));
            }
            let welcome = self.welcome(secret, (link.peer, link.caller.peer_ip()), old).await?;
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
            Notice::Hello(other, _) => Err(self.refuse_protocol(other)),
            Notice::Refused(refusal) => Err(refusal.into()),
            Notice::Paused => Err(Error::PeerPaused),
            _ => Err(no_hello()),
        }
    }

    fn refuse_protocol(&self, theirs: u32) -> Error {
        let error = Error::OtherProtocol { theirs, ours: PROTOCOL };
        self.report(Event::Refused { reason: error.to_string() });
        error
    }

    fn refuse_join(&self, reply: larch_net::Reply, theirs: u32) -> Error {
        // The joiner prints this, so it is worded from that end.
        reply.send(Err(Error::OtherProtocol { theirs: PROTOCOL, ours: theirs }.to_string()));
        self.refuse_protocol(theirs)
    }

    async fn welcome(
        &self,
        secret: [u8; 32],
        (key, from): (PublicKey, Option<IpAddr>),
        old: Option<Box<Certificate>>,
    ) -> Result<Result<Welcome, Refusal>> {
        let redeeming = self.write(move |node| {
            if from.is_some_and(|it| !it.is_loopback()) {
                node.replica.require_recovery_key_moved()?;
            }
            node.replica.redeem(&secret, key, old.as_deref())
        });
        match redeeming.await {
            Ok(certificate) => {
                // These say which depots to believe, and that the joiner is no heir. The rest have no bound, and follow in pages.
                let roster = self.view().roster.clone();
                let facts = roster
                    .facts_for_a_joiner()
                    .cloned()
                    .chain(roster.ruling().cloned().map(Fact::Ruled))
                    .collect();
                let recovery = self.work(|node| node.replica.recovery()).await?;
                let backed_up_height = self
                    .work(|node| crate::tables::BACKED_UP_HEIGHT.get(&node.replica.session()?, &()))
                    .await?;
                Ok(Ok(Welcome { certificate, facts, recovery, backed_up_height }))
            }
            Err(Error::Refused(refusal)) => Ok(Err(refusal)),
            Err(error) => Err(error),
        }
    }
}

fn no_hello() -> Error {
    Error::Malformed("message: it came before a greeting".into())
}
