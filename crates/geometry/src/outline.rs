//! A geometry as the tests of overlap need it.

use geo_traits::to_geo::{ToGeoGeometry, ToGeoPoint};
use geo_traits::{GeometryCollectionTrait, GeometryTrait, GeometryType, MultiPointTrait};

/// `geo` has no empty point, so those are left out.
pub fn outline(geometry: &impl GeometryTrait<T = f64>) -> geo::Geometry {
    let collection = |parts| geo::Geometry::GeometryCollection(geo::GeometryCollection(parts));
    match geometry.as_type() {
        GeometryType::GeometryCollection(all) => {
            collection(all.geometries().map(|it| outline(&it)).collect())
        }
        GeometryType::MultiPoint(all) => {
            geo::MultiPoint(all.points().filter_map(|it| it.try_to_point()).collect()).into()
        }
        _ => geometry.try_to_geometry().unwrap_or(collection(Vec::new())),
    }
}
