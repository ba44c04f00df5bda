//! Getting a server ready to mend a device's slice.

use larch_core::proof::stamp_of;
use larch_core::replica::current;
use larch_history::Slice;

use super::Device;
use super::message::{Call, Held};
use crate::Result;
use crate::sync::link::peer::Peer;

impl Device {
    /// Has `server` make this device's slice again, since it may have dropped its copy, or never have had one.
    pub(in crate::sync) async fn name_slice_to_mend(&self, server: &Peer) -> Result<()> {
        let reading = self.work(|device| -> Result<_> {
            let session = device.replica.session()?;
            let mainline = current(&session)?.mainline;
            let stamp = stamp_of(&mainline.version.roots());
            Ok(Slice::under(&session, mainline.ledger)?.map(|slice| Held { slice, stamp }))
        });
        match reading.await? {
            Some(held) => Call::Mend { held }.to(server).await,
            None => Ok(()),
        }
    }
}
