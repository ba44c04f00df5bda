//! Rounds by file between a device and a full replica. Files are lost, and come late.

use larchdb::bundle::{Bundle, Scope};
use larchdb::{Coverage, MainlineId};

use crate::trace;
use crate::violation::Checked;
use crate::world::World;

/// A device's mainline, its ranges, and how many disks it has lost.
type Standing = (MainlineId, Coverage, u64);

impl World {
    /// `None` if it cannot be read, or is dropping a range, which it may come to need again.
    fn standing_of(&self, device: usize) -> Option<Standing> {
        let (machine, replica) = (&self.machines[device], self.machines[device].replica.as_ref()?);
        let (main, wanted) = (replica.snapshot("main").ok()?, replica.scope().wanted().ok()?);
        let held = main.coverage().filter(|held| wanted.covers(held))?;
        Some((main.origin().mainline, held.clone(), machine.lost_disks))
    }

    pub(super) fn begin_round_by_file(&mut self, device: usize) -> Option<()> {
        let server = self.any(|it| it.device.is_none())?;
        let request = self.write_file(device, Scope::Commits)?;
        let (delay, then) = (self.some_time(20_000), self.standing_of(device));
        self.after(delay, move |world| _ = world.answer_by_file(server, device, &request, then));
        Some(())
    }

    fn answer_by_file(
        &mut self,
        server: usize,
        device: usize,
        request: &[u8],
        then: Option<Standing>,
    ) -> Option<()> {
        self.apply_file(server, request, false)?;
        let reply = self.write_file(server, Scope::Reply(Box::new(Bundle::read(request).ok()?)))?;
        for _ in 0..self.random.pick(&[0, 1, 1, 1, 2]) {
            let (delay, reply, then) = (self.some_time(20_000), reply.clone(), then.clone());
            self.after(delay, move |world| {
                let may_be_stale = then.is_none() || then != world.standing_of(device);
                world.apply_file(device, &reply, may_be_stale);
            });
        }
        Some(())
    }

    fn write_file(&mut self, index: usize, scope: Scope) -> Option<Vec<u8>> {
        let mut file = Vec::new();
        self.with_a_file(index, "writing a bundle", false, |it| {
            it.write_bundle(&scope, &mut file).map(drop)
        })?;
        Some(file)
    }

    fn apply_file(&mut self, index: usize, file: &[u8], may_be_stale: bool) -> Option<()> {
        self.with_a_file(index, "applying a bundle", may_be_stale, |replica| {
            let applied = replica.apply_bundle(file)?;
            let is_slice = applied.bundle.slice_of.is_some() && applied.commits_gained > 0;
            trace::note(if is_slice { "bundle: moves a device" } else { "bundle: is applied" }, "");
            Ok(())
        })
    }

    /// A refusal needs a cause, such as that the file is stale.
    fn with_a_file(
        &mut self,
        index: usize,
        activity: &str,
        may_be_stale: bool,
        job: impl FnOnce(&larchdb::Replica) -> larchdb::Result<()>,
    ) -> Option<()> {
        let replica = self.machines[index].replica.clone().filter(|_| self.has_faults)?;
        trace::speak_as(replica.name());
        self.maybe_plan_disk_fault(index);
        let is_unconfirmed = self.machines[index].known.is_unconfirmed;
        let (device, was_restored) = (&self.machines[index].device, self.machines[index].lost_disks > 0);
        let causes = [
            ("the device has synced, or needs other ranges", may_be_stale),
            ("the device has been restored since", was_restored),
            ("is a reply to a device", device.as_ref().is_some_and(|it| it.widens)),
            ("was made for the mainline whose ledger", device.as_ref().is_some_and(|it| it.widens)),
            // It wrote the bundle as a full van, and its backup is from before that.
            ("a device takes only the reply", was_restored && device.as_ref().is_some_and(|it| it.widens)),
            ("so it serves nobody yet", is_unconfirmed),
        ];
        let has_a_cause = |words: String| causes.iter().any(|&(cause, holds)| holds && words.contains(cause));
        let done: Checked<_> = match job(&replica) {
            Err(error) if has_a_cause(error.to_string()) => {
                trace::note("bundle: is refused", error);
                Ok(None)
            }
            done => done.map(Some).map_err(Into::into),
        };
        let done = self.judge(index, done);
        self.end_turn(index, activity);
        done.flatten()
    }
}
