//! `undo` makes a refused commit again without its save, though a depot may have taken it unknown to the van.

use larch_core::replica::undo::Tip;
use larch_store::Batch;

use super::support::{Fleet, home};
use crate::Result;
use crate::tables::BUNDLED_TIP;

#[test]
fn a_depot_withdraws_one_that_was_left_out_and_arrives_all_the_same() -> Result<()> {
    for is_first in [true, false] {
        let fleet = Fleet::with_keys(1);
        let van = fleet.van("van");
        home(&van).put("kept", "typed")?;
        home(&van).put("k", vec![b'x'; 256 << 10])?;
        let (mut unheard_of, mut batch) = (Vec::new(), Batch::default());
        van.write_bundle(&crate::bundle::Scope::Commits, &mut unheard_of)?;
        BUNDLED_TIP.forged().remove(&mut batch, &());
        van.session()?.commit(batch)?;
        Tip::note_refused(&van);
        assert_eq!(home(&van).undo()?.head().pending(&van.session()?, &[])?.len(), 1);
        let mut rest = Vec::new();
        van.write_bundle(&crate::bundle::Scope::Commits, &mut rest)?;
        for bundle in if is_first { [unheard_of, rest] } else { [rest, unheard_of] } {
            fleet.depot.apply_bundle(&bundle[..])?;
        }
        let main = fleet.depot.integrate()?.main;
        assert!(main.get("k")?.is_none() && !main.state("kept")?.is_conflict());
        assert_eq!(main.get("kept")?, Some("typed".into()));
    }
    Ok(())
}
