//! A replica that loses the file `head`, and the command that gets back into it.

use std::path::Path;

use larchdb::Replica;

use crate::machine::DIR;
use crate::violation::Checked;
use crate::wire::Break;
use crate::world::World;
use crate::{Check, trace};

impl World {
    /// Nothing else is lost, so the audits go on as after any restart.
    pub fn lose_head(&mut self, index: usize) -> Option<()> {
        let machine = &self.machines[index];
        (machine.is_member && !machine.is_ailing).then_some(())?;
        trace::note("fault: the file head is lost, and salvaged", "");
        self.stop(index, Break::Reset);
        let salvaged = self.remove_head_and_salvage(index);
        self.judge(index, salvaged);
        self.kill(index);
        Some(())
    }

    fn remove_head_and_salvage(&mut self, index: usize) -> Checked {
        let (environment, dir) = (self.new_process(index), Path::new(DIR));
        environment.disk.remove(&dir.join("head")).map_err(larchdb::Error::from)?;
        Check::HeadsAreWhole.require(self.open(index).is_err(), || "it opened without its head".into())?;
        let salvaged = Replica::salvage_in(environment, dir)?;
        Check::SavesSurvive.require(!salvaged.lost_commits, || format!("salvage says {salvaged:?}"))
    }
}
