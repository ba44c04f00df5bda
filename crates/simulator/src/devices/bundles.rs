//! Rounds by file between a device and a full replica. Files are lost, and come late.

use larchdb::bundle::{Bundle, Scope};

use crate::trace;
use crate::violation::Checked;
use crate::world::World;

impl World {
    pub(super) fn begin_round_by_file(&mut self, device: usize) -> Option<()> {
        let server = self.any(|it| it.device.is_none())?;
        let request = self.write_file(device, Scope::Commits)?;
        let delay = self.some_time(20_000);
        self.after(delay, move |world| _ = world.answer_by_file(server, device, &request));
        Some(())
    }

    fn answer_by_file(&mut self, server: usize, device: usize, request: &[u8]) -> Option<()> {
        self.apply_file(server, request)?;
        let reply = self.write_file(server, Scope::Reply(Box::new(Bundle::read(request).ok()?)))?;
        for _ in 0..self.random.pick(&[0, 1, 1, 1, 2]) {
            let (delay, reply) = (self.some_time(20_000), reply.clone());
            self.after(delay, move |world| _ = world.apply_file(device, &reply));
        }
        Some(())
    }

    fn write_file(&mut self, index: usize, scope: Scope) -> Option<Vec<u8>> {
        let mut file = Vec::new();
        self.with_a_file(index, "writing a bundle", |it| it.write_bundle(&scope, &mut file).map(drop))?;
        Some(file)
    }

    fn apply_file(&mut self, index: usize, file: &[u8]) -> Option<()> {
        self.with_a_file(index, "applying a bundle", |replica| {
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
        job: impl FnOnce(&larchdb::Replica) -> larchdb::Result<()>,
    ) -> Option<()> {
        let replica = self.machines[index].replica.clone().filter(|_| self.has_faults)?;
        trace::speak_as(replica.name());
        self.maybe_plan_disk_fault(index);
        let is_unconfirmed = self.machines[index].known.is_unconfirmed;
        let (device, was_restored) = (&self.machines[index].device, self.machines[index].lost_disks > 0);
        let causes = [
            ("the device has synced, or needs other ranges", device.is_some()),
            ("the device has been restored since", was_restored),
            ("is a reply to a device", device.as_ref().is_some_and(|it| it.widens)),
            ("was made for the mainline whose ledger", device.as_ref().is_some_and(|it| it.widens)),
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
