//! A purge reaches every copy by any route, and only a depot in good standing can order one.
#![allow(clippy::unwrap_used)]

use larchdb::Role;

use crate::support::photos::{attach, has, round};
use crate::support::{Fleet, serve};

#[test]
fn a_purge_passes_through_a_van_that_has_met_no_attachment() {
    let fleet = Fleet::with_keys(1);
    let (crew, between) = (fleet.van("van-1"), fleet.van("van-2"));
    let photo = attach(&crew, "photo", 1);
    fleet.sync(&crew);
    fleet.depot.attachments().purge(&photo).unwrap();
    fleet.sync(&between);
    crew.sync(&serve(&between, &[]).address).unwrap();
    assert!(!has(&crew, &photo));
}

#[test]
fn a_bundle_that_revokes_a_depot_does_not_carry_out_its_purge() {
    let fleet = Fleet::with_keys(1);
    let (stolen, far) = (fleet.join("depot-2", Role::Depot), fleet.join("depot-3", Role::Depot));
    let photo = attach(&far, "photo", 1);
    stolen.attachments().purge(&photo).unwrap();
    let crew = fleet.van("van-1");
    round(&crew, &stolen);
    fleet.depot.revoke("depot-2").unwrap();
    round(&fleet.depot, &crew);
    round(&crew, &far);
    assert!(has(&far, &photo));
}
