//! Which writes count, and which of them have been replaced, in one field at a time.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use itertools::Itertools;
use larch_records::work;

use super::fields::{Part, Parts};
use super::{Case, Claim, Kind};
use crate::Result;
use crate::forks::Doubt;

/// Whose knowledge a question is answered with: one act's, or with `None` all that the case has.
type Viewer = Option<usize>;

/// A withdrawn act, and the field at which it made an object.
type Creation = (usize, usize);

/// Which of the claims that a write had seen, and that look like its branch's value at one field, it replaces there.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    /// Also one that its branch hid, such as a deletion that lacks the field just as the record that it showed does.
    AnyThatStood,
    OnlyShown,
}

pub struct Judge<'a> {
    case: &'a Case<'a>,
    /// For each act, the acts that withdraw it.
    withdrawers: Vec<Vec<usize>>,
    /// The writes that nothing withdraws, ascending.
    standing: Vec<usize>,
    /// For each creation, the later writes to whose knowledge it held, ascending. See [`Judge::review_through`].
    believers: RefCell<BTreeMap<Creation, Vec<usize>>>,
    /// The writes that have yet to be reviewed for those lists.
    unreviewed: RefCell<BTreeSet<usize>>,
    /// Those that went with a creation, ascending, by the act that first withdrew them. They are reviewed only if their
    /// view is needed, or a record that is often made and put back would cost the square of that.
    deferred: RefCell<BTreeMap<usize, Vec<usize>>>,
    /// Whether each creation stays, with all that the case has.
    staying: RefCell<HashMap<Creation, bool>>,
}

impl<'a> Judge<'a> {
    /// Each of `strays` counts as withdrawn by the act that it comes with.
    pub fn new(case: &'a Case<'a>, strays: &BTreeMap<usize, usize>) -> Judge<'a> {
        let mut withdrawers = vec![Vec::new(); case.acts.len()];
        for act in 0..case.acts.len() {
            targets_of(case, act).for_each(|target| withdrawers[target].push(act));
        }
        strays.iter().for_each(|(&stray, &taker)| withdrawers[stray].push(taker));
        let writes = (0..case.acts.len()).filter(|&act| case.acts[act].kind == Kind::Put);
        let (standing, withdrawn): (Vec<_>, Vec<_>) =
            writes.clone().partition(|&act| withdrawers[act].is_empty());
        let creations = withdrawn.into_iter().flat_map(|act| {
            let is_outermost = move |&field: &usize| created_around(case, act, field) == Some(field);
            (0..case.fields.len()).filter(is_outermost).map(move |object| ((act, object), Vec::new()))
        });
        let believers = BTreeMap::from_iter(creations);
        let mut deferred =
            BTreeMap::from_iter(believers.keys().map(|&(act, _)| (withdrawers[act][0], Vec::new())));
        let mut unreviewed = BTreeSet::new();
        for act in writes {
            match withdrawers[act].first().and_then(|first| deferred.get_mut(first)) {
                Some(acts) => acts.push(act),
                None => _ = unreviewed.insert(act),
            }
        }
        let (believers, unreviewed, deferred) = (believers.into(), unreviewed.into(), deferred.into());
        Judge { case, withdrawers, standing, believers, unreviewed, deferred, staying: RefCell::default() }
    }

    /// The claims that count at `field`, and that nothing which counts has replaced.
    pub fn latest(&self, field: usize) -> Result<Vec<usize>> {
        self.latest_among(field, |_| true)
    }

    /// The same, if nothing had removed an object that holds `field`.
    pub fn latest_but_for_removals(&self, field: usize) -> Result<Vec<usize>> {
        self.latest_among(field, |claim| claim.parts[field] != Part::Outside)
    }

    fn latest_among(&self, field: usize, is_heard: impl Fn(&Claim) -> bool) -> Result<Vec<usize>> {
        let has_a_say = |act| self.case.claims[self.case.claims_of(Some(act))].iter().any(&is_heard);
        let acts = self.case.acts;
        let replaced_by_those = |may_be_doubted: bool| {
            self.replaced_by(field, 0..acts.len(), Reach::AnyThatStood, |act| {
                Ok((may_be_doubted || acts[act].doubt.is_none())
                    && has_a_say(act)
                    && !self.is_void(act, field, None)?)
            })
        };
        let is_unmerged = |act: usize| acts[act].doubt == Some(Doubt::Unmerged);
        let mut replaced = replaced_by_those(false)?;
        if (0..acts.len()).any(is_unmerged) {
            let all = replaced_by_those(true)?.into_iter();
            replaced.extend(all.filter(|&claim| self.case.claims[claim].act.is_some_and(is_unmerged)));
        }
        let writers = self.standing.iter().copied().filter(|&act| self.case.covers(act, field)).collect_vec();
        let mut latest = Vec::new();
        for (position, claim) in self.case.claims.iter().enumerate() {
            if claim.covers[field]
                && is_heard(claim)
                && !replaced.contains(&position)
                && claim.act.map_or(Ok(true), |act| self.counts(act, &claim.parts, field, &writers))?
            {
                latest.push(position);
            }
        }
        self.without_unwanted_creations(latest, field)
    }

    /// Under rule 10, a withdrawn creation disputes no field in which it was never shown to a standing write. Under
    /// rule 11 it disputes no removal there.
    fn without_unwanted_creations(&self, latest: Vec<usize>, field: usize) -> Result<Vec<usize>> {
        let (case, mut wanted) = (self.case, Vec::new());
        let standing =
            latest.iter().map(|&it| &case.claims[it]).filter(|it| it.act.is_none_or(|act| self.stands(act)));
        let is_removed = standing.map(|it| it.parts[field]).all_equal_value().ok() == Some(Part::Outside);
        for &claim in &latest {
            let Claim { act, parts, .. } = &case.claims[claim];
            let (mut is_settled, mut was_shown) = (false, false);
            if let Some(creation) = act.filter(|&act| latest.len() > 1 && !self.stands(act)) {
                for later in after(&self.standing, creation) {
                    if case.saw(later, creation)? {
                        is_settled |= case.acts[later].settles_lost_work
                            || is_removed && case.acts[later].keeps_undisputed_fields;
                        was_shown |= case.displays[case.display_of[later]][field].contains(&parts[field]);
                    }
                }
            }
            wanted.extend((was_shown || !is_settled).then_some(claim));
        }
        Ok(if wanted.is_empty() { latest } else { wanted })
    }

    /// A put-back says nothing of its own, unless somebody built on the edit without knowing that it was put back.
    /// `parts` are those of one of its claims, and `writers` are the standing writes to `field`.
    fn counts(&self, act: usize, parts: &Parts, field: usize, writers: &[usize]) -> Result<bool> {
        if self.is_void(act, field, None)? {
            return Ok(false);
        }
        if self.case.acts[act].kind != Kind::PutBack {
            return Ok(true);
        }
        // An earlier put-back among its targets has all the fields of a record, but wrote none to build on.
        let targets = targets_of(self.case, act).filter(|&it| self.case.acts[it].kind != Kind::PutBack);
        let targets = targets.sorted().collect_vec();
        // Taking an object away is at odds with an edit to any field inside it. Under rule 2 that goes for each side.
        let own = &self.case.claims[self.case.claims_of(Some(act))];
        let keeps_object = match self.case.acts[act].keeps_sides_current {
            true => parts[field].is_object(),
            false => own.iter().any(|claim| claim.parts[field].is_object()),
        };
        let fields = if keeps_object { field..field + 1 } else { self.case.fields.within(field) };
        let Some(&oldest) = targets.first() else { return Ok(false) };
        let later = after(if fields.len() == 1 { writers } else { &self.standing }, oldest);
        // Under rule 2, nobody has built on a write that their branch hid.
        let reach =
            if self.case.acts[act].keeps_sides_current { Reach::OnlyShown } else { Reach::AnyThatStood };
        self.is_built_on(&targets, fields, reach, later, |other| Ok(!self.case.saw(other, act)?))
    }

    /// Whether a builder among `later` replaces one of `targets` at one of `fields`. Both lists ascend.
    ///
    /// More builders only replace more, and the first usually settles it. So they are taken in doubling numbers.
    fn is_built_on(
        &self,
        targets: &[usize],
        fields: Range<usize>,
        reach: Reach,
        later: impl Iterator<Item = usize>,
        is_builder: impl Fn(usize) -> Result<bool>,
    ) -> Result<bool> {
        let later = later.inspect(|_| work::note(1));
        let mut found = later.filter_map(|act| is_builder(act).map(|is| is.then_some(act)).transpose());
        let mut builders = Vec::new();
        loop {
            let more: Vec<usize> = found.by_ref().take(builders.len().max(1)).try_collect()?;
            let Some(&newest) = more.last() else { return Ok(false) };
            builders.extend(more);
            for field in fields.clone() {
                let is_chosen = |act| Ok(builders.binary_search(&act).is_ok());
                let replaced = self.replaced_by(field, targets[0]..newest + 1, reach, is_chosen)?;
                let mut claims = targets.iter().flat_map(|&target| self.case.claims_of(Some(target)));
                if claims.any(|claim| replaced.contains(&claim)) {
                    return Ok(true);
                }
            }
        }
    }

    /// The claims of `acts`, and of the start, that the chosen ones among them replace at `field`. A write replaces
    /// the claims that it had seen and that its branch showed, and whatever those had replaced.
    fn replaced_by(
        &self,
        field: usize,
        acts: Range<usize>,
        reach: Reach,
        is_chosen: impl Fn(usize) -> Result<bool>,
    ) -> Result<HashSet<usize>> {
        let case = self.case;
        work::note(acts.len());
        let mut replaced = HashSet::new();
        // The writes that replace things, by what they were shown, and which of those displays have each part.
        let mut active: HashMap<usize, Vec<usize>> = HashMap::new();
        let mut showing: HashMap<Part, Vec<usize>> = HashMap::new();
        let mut of_format_1 = Vec::new();
        for act in acts.rev().filter(|&act| case.covers(act, field)) {
            let mut is_inherited = false;
            for claim in case.claims_of(Some(act)) {
                let displays = showing.get(&case.claims[claim].parts[field]).into_iter().flatten().rev();
                let rivals = displays.map(|display| &active[display]).chain([&of_format_1]);
                for &later in rivals.flat_map(|all: &Vec<usize>| all.iter().rev()) {
                    if case.acts[later].keeps_whole(&case.claims[claim].side.value) {
                        continue;
                    }
                    if case.saw(later, act)? {
                        let (was_shown, stood) =
                            (self.was_shown(later, claim, field), !self.is_void(act, field, Some(later))?);
                        replaced
                            .extend((was_shown || stood && reach == Reach::AnyThatStood).then_some(claim));
                        // Nothing is replaced by way of a write that was hidden, or known to be withdrawn.
                        if was_shown && stood {
                            is_inherited = true;
                            break;
                        }
                    } else if case.settles_lost(later, act)? {
                        replaced.extend(self.was_shown(later, claim, field).then_some(claim));
                    }
                }
            }
            if case.acts[act].kind == Kind::Put && (is_inherited || is_chosen(act)?) {
                let display = case.display_of[act];
                let alike = active.entry(display).or_default();
                if alike.is_empty() {
                    for &part in &case.displays[display][field] {
                        showing.entry(part).or_default().push(display);
                    }
                }
                alike.push(act);
                of_format_1.extend(case.acts[act].is_format_1.then_some(act));
            }
        }
        let is_showing = |claim: &usize| {
            let Claim { side, parts, .. } = &case.claims[*claim];
            let mut rivals = showing.get(&parts[field]).into_iter().flatten().flat_map(|it| &active[it]);
            rivals.any(|&act| {
                (act >= case.matched_whole || case.acts[act].old.holds(&side.value))
                    && !case.acts[act].keeps_whole(&side.value)
            })
        };
        replaced.extend(case.claims_of(None).filter(is_showing));
        Ok(replaced)
    }

    /// Values that lack the field all look alike there, so what they have in its object's place must match too.
    fn was_shown(&self, act: usize, claim: usize, field: usize) -> bool {
        let (case, parts) = (self.case, &self.case.claims[claim].parts);
        let shown = &case.displays[case.display_of[act]];
        case.acts[act].is_format_1
            || case
                .fields
                .around(field)
                .all(|outer| parts[field] != Part::Outside || shown[outer].contains(&parts[outer]))
    }

    pub fn stands(&self, act: usize) -> bool {
        self.withdrawers[act].is_empty()
    }

    pub fn is_withdrawn(&self, act: usize, viewer: Viewer) -> Result<bool> {
        for &withdrawer in &self.withdrawers[act] {
            if viewer.map_or(Ok(true), |viewer| self.case.saw(viewer, withdrawer))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the act holds nothing and replaces nothing at `field`.
    fn is_void(&self, act: usize, field: usize, viewer: Viewer) -> Result<bool> {
        if !self.is_withdrawn(act, viewer)? {
            return Ok(false);
        }
        let Some(object) = created_around(self.case, act, field) else { return Ok(true) };
        let creation = (act, object);
        if let Some(viewer) = viewer {
            self.stop_deferring(viewer);
            self.review_through(viewer)?;
            return Ok(self.believers.borrow()[&creation].binary_search(&viewer).is_err());
        }
        if !self.staying.borrow().contains_key(&creation) {
            let later = after(&self.standing, act);
            let stays =
                self.creation_stays(creation, later, |other| Ok(!self.is_void(act, object, Some(other))?))?;
            self.staying.borrow_mut().insert(creation, stays);
        }
        Ok(!self.staying.borrow()[&creation])
    }

    /// An edit to one field needs the rest of its object, so a withdrawn creation stays while such an edit stands.
    /// The edit may rest on it by way of other writes, and not have seen it, if it was written off at the time.
    fn creation_stays(
        &self,
        (act, object): Creation,
        later: impl Iterator<Item = usize>,
        is_builder: impl Fn(usize) -> Result<bool>,
    ) -> Result<bool> {
        self.is_built_on(&[act], self.case.fields.within(object), Reach::AnyThatStood, later, is_builder)
    }

    /// Notes which creations held for each write up to `last`. A write's view rests only on those of earlier ones, so
    /// from the oldest up every answer that it needs is noted already, and nothing recurses over the key's history.
    fn review_through(&self, last: usize) -> Result<()> {
        while let Some(viewer) = { self.unreviewed.borrow().first().copied() }.filter(|&next| next <= last) {
            // It may rest on the writes that it did not know to be withdrawn, so those come first.
            let mut needed = Vec::new();
            for (&withdrawer, acts) in self.deferred.borrow().iter().filter(|(_, acts)| acts[0] < viewer) {
                needed.extend((!self.case.saw(viewer, withdrawer)?).then_some(acts[0]));
            }
            work::note(self.believers.borrow().len());
            if !needed.is_empty() {
                needed.into_iter().for_each(|act| self.stop_deferring(act));
                continue;
            }
            let is_builder =
                |other| Ok(self.case.saw(viewer, other)? && !self.is_withdrawn(other, Some(viewer))?);
            let mut holding = Vec::new();
            for (&creation, believers) in self.believers.borrow().range(..(viewer, 0)) {
                let holds = !self.is_withdrawn(creation.0, Some(viewer))?
                    || self.creation_stays(creation, believers.iter().copied(), is_builder)?;
                holding.extend(holds.then_some(creation));
            }
            self.unreviewed.borrow_mut().remove(&viewer);
            for creation in holding {
                // Whatever asks for this write's view may go on to ask for the creation's.
                self.stop_deferring(creation.0);
                let mut all = self.believers.borrow_mut();
                let believers = all.entry(creation).or_default();
                believers.insert(believers.partition_point(|&other| other < viewer), viewer);
            }
        }
        Ok(())
    }

    /// Has the write reviewed in its turn, with those that were withdrawn together with it.
    fn stop_deferring(&self, act: usize) {
        let acts = self.withdrawers[act].first().and_then(|first| self.deferred.borrow_mut().remove(first));
        self.unreviewed.borrow_mut().extend(acts.into_iter().flatten());
    }
}

/// Those of the ascending `acts` that come after `act`.
fn after(acts: &[usize], act: usize) -> impl Iterator<Item = usize> {
    acts[acts.partition_point(|&other| other <= act)..].iter().copied()
}

/// The positions of the acts that `act` withdraws.
pub fn targets_of<'a>(case: &'a Case, act: usize) -> impl Iterator<Item = usize> + 'a {
    let act = &case.acts[act];
    let lower = act.targets.iter().filter(|target| target.height < act.id.height);
    let of_commit =
        |id: &_| case.acts.partition_point(|it| it.id < *id)..case.acts.partition_point(|it| it.id <= *id);
    lower.flat_map(of_commit).filter(|&target| !case.acts[target].spared_by.contains(&act.id))
}

/// The outermost object that holds `field` and that the act made.
fn created_around(case: &Case, act: usize, field: usize) -> Option<usize> {
    case.fields.around(field).find(|&outer| case.creates(act, outer))
}
