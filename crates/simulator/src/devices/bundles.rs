//! Rounds by file between a device and a full replica. Files are lost, and come late.

use larchdb::ErrorKind;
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

    /// A refusal is no fault, since the file may be stale, or its reader restored.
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
        let is_refusal = |kind| {
            matches!(kind, ErrorKind::Invalid | ErrorKind::Refused)
                || is_unconfirmed && kind == ErrorKind::Peer
        };
        let done: Checked<_> = match job(&replica) {
            Err(error) if is_refusal(error.kind()) => {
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
