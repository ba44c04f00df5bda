//! Writing a bundle.

use std::io::Write;

use itertools::Itertools;
use larch_core::replica::members::hold::held_off_by;
use larch_core::replica::steps::stored::StoredSteps;
use larch_core::replica::{Lock, current};
use larch_history::MainlineId;
use larch_records::encoding::encode;
use larch_trust::{Certificate, Role};

use super::attachments::{Luggage, finish_writing};
use super::commits::write_commits;
use super::contents::{Contents, choose};
use super::facts::facts_to_carry;
use super::header::{Bundle, Header, explain};
use super::outlook::Outlook;
use super::stream::{FORMAT, Writer};
use super::trail::{Trail, add_step_across_a_fork};
use super::{devices, legs, offers, overlay};
use crate::exchange::Exchange;
use crate::exchange::route::{likeliest_starts, newest_first};
use crate::{Replica, Result};

/// How many of its mainlines a bundle names, for the sake of a reply.
const NAMED_MAINLINES: usize = 16;

/// What a bundle is to carry. All but [`Scope::Whole`] carry the commits that mainline lacks.
#[derive(Clone, Debug)]
pub enum Scope {
    /// Those commits, on their way to a depot, and any that depots are known to lack. A van also offers its mainline to
    /// vans that are only just behind it, or have lately answered it.
    Commits,
    /// All of mainline, which seeds a new replica and suits any van.
    Whole,
    /// What mainline has gained since this one, for vans that have it.
    Since(MainlineId),
    /// Whatever the maker of that bundle lacks. For a device, that is its ranges of mainline.
    Reply(Box<Bundle>),
}

impl Replica {
    /// Seals the default branch's saves, and writes a bundle to `out`. It is signed but not encrypted.
    pub fn write_bundle(&self, scope: &Scope, out: impl Write) -> Result<Bundle> {
        self.write_bundle_within(scope, u64::MAX, out)
    }

    /// The same, with at most so many bytes of attachments. Later rounds carry the rest.
    pub fn write_bundle_within(
        &self,
        scope: &Scope,
        attachment_bytes: u64,
        out: impl Write,
    ) -> Result<Bundle> {
        // Another depot would take the maker for a copy of all its mainline.
        self.strike_off_arrears(Vec::new())?;
        larch_history::Arrears::refuse_any(&self.session()?)?;
        if !matches!(scope, Scope::Commits | Scope::Reply(_)) {
            self.scope().require_full("give mainline in a bundle")?;
        }
        let exchange = Exchange::open_briefly(self)?;
        let request = if let Scope::Reply(request) = scope { Some(&**request) } else { None };
        let is_device = self.scope().is_partial()?;
        let recipient = request.filter(|_| !is_device).map(|it| self.admit_recipient(it)).transpose()?;
        let from_device =
            request.filter(|_| !is_device).and_then(|it| Some((it, it.outlook.ask.as_deref()?)));
        if self.duties().merges {
            match request.map(|it| it.role) {
                Some(Role::Van) => self.integrate_for_a_van()?,
                _ => drop(self.integrate_the_rest(None)?),
            }
            exchange.publish_all()?;
            if let Some(request) = request.filter(|it| it.role == Role::Van && from_device.is_none()) {
                add_step_across_a_fork(&exchange, request)?;
            }
        } else {
            // What has gone to `out` cannot be taken back, so damage is looked for first.
            self.despite_full_disk(|| self.rescue())?;
            match self.seal_default_branch() {
                Err(error) if error.is_full_disk() => {
                    self.seal_on_full_disk(&self.lock(Lock::Branch(self.default_branch()))?)?
                }
                sealed => drop(sealed?),
            }
        }
        if let Some((request, ask)) = from_device {
            return devices::write_slice(self, request, ask, out);
        }
        let session =
            self.despite_full_disk(|| self.session_for_sending(|_| !matches!(scope, Scope::Whole)))?;
        if !matches!(scope, Scope::Whole) {
            larch_core::replica::undo::Tip::note_bundled(self);
        }
        if is_device {
            return devices::write_request(self, session, attachment_bytes, out);
        }
        let contents = choose(&exchange, &session, scope)?;
        let attachments = Luggage::pack(self.attachments(), &session, scope, attachment_bytes)?;
        let is_for_depot = recipient
            .map_or(self.is_depot() && matches!(scope, Scope::Commits), |it| it.role() == Role::Depot);
        let names_all_files = matches!(scope, Scope::Commits)
            && self.is_depot()
            && self.attachments().depots(&session)?.len() > 1
            && attachments.as_ref().is_none_or(Luggage::asks_about_all);
        let outlook = Outlook::of(self, &session, request, &contents, is_for_depot)?;
        let outlook = Outlook { attachments, names_all_files, ..outlook };
        let Contents { commits, ledger_base, bulk_base, legs, offered, safekept, .. } = contents;

        let mine = current(&session)?.mainline;
        let roster = self.roster(&session)?;
        let newest = recipient.and_then(|old| roster.member(&old.key()).filter(|it| it.certificate != old));
        let header = Header {
            own_commits: None,
            mainlines: likeliest_starts(&session)?
                .into_iter()
                .chain(newest_first(&session)?)
                .unique_by(|id| id.0)
                .take(NAMED_MAINLINES)
                .chain(overlay::invitation(self, &session)?)
                .collect(),
            mainline_commits: mine.ledger.len(),
            merging_edition: Default::default(),
            facts: facts_to_carry(&roster, is_for_depot, request, commits.iter().map(|held| held.id)),
            renewed: newest.map(|member| member.certificate.clone()),
            commits: commits.len() as u64,
            ledger_base: ledger_base.hash(),
            bulk_base: bulk_base.id(),
            legs,
            trail: if self.duties().merges {
                Trail::default()
            } else {
                Trail::behind(&session, mine.ledger)?
            },
            outlook,
        };

        let maker = self.identity(&session)?;
        let bundle = Bundle::describe(&header, &maker.certificate);
        let mut writer = Writer::begin(out, maker, FORMAT)?;
        writer.item(&encode(&(&header, &header.trail, &header.outlook)))?;
        write_commits(&mut writer, &session, &commits, ledger_base, bulk_base.version)?;
        let mut stored = StoredSteps::read(&session, &exchange.shelf)?;
        for leg in &header.legs {
            writer.blocks(legs::blocks_of(&exchange, &session, &mut stored, leg)?)?;
        }
        if offered.is_empty() {
            safekept.write(&mut writer, &session)?;
        } else {
            offers::write(&mut writer, &exchange, &session, &offered)?;
        }
        finish_writing(self, &header.outlook, writer).map(|()| bundle)
    }

    /// No data goes to a replica that would not be let in over a link.
    fn admit_recipient<'a>(&self, bundle: &'a Bundle) -> Result<&'a Certificate> {
        let session = self.session()?;
        let now = self.time_for_expiry(&self.identity(&session)?.certificate, None);
        let (mut roster, recipient) = (self.roster(&session)?, &bundle.certificate);
        for voucher in &bundle.vouchers {
            std::sync::Arc::make_mut(&mut roster).learn(voucher.clone())?;
        }
        let admitted = roster.admit(recipient, recipient.key(), now).and_then(|()| roster.vet(recipient));
        admitted.map_err(|refusal| explain(refusal, recipient.key(), &roster))?;
        if self.is_held(&session)? {
            return Err(held_off_by(self.name()));
        }
        let keys = bundle.outlook.ask.as_ref().map_or_else(crate::Coverage::all, |ask| ask.keys());
        crate::Access::require_readable(recipient, &keys)?;
        Ok(recipient)
    }
}
