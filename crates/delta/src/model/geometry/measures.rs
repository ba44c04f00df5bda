//! What a record's other fields may say about its outline.

use super::notation::Point;
use super::shape::Path;

#[derive(Clone, Copy, Default)]
pub struct Measures {
    pub centre: [f64; 2],
    /// It is negative for a clockwise ring.
    pub area: f64,
    pub length: f64,
}

impl Measures {
    pub fn of(paths: &[Path]) -> Measures {
        let place =
            |path: &Path, point: &Point| [path.notation.real(0, point[0]), path.notation.real(1, point[1])];
        let Some(origin) = paths.first().and_then(|path| Some(place(path, path.points.first()?))) else {
            return Measures::default();
        };
        let (mut moments, mut twice_area, mut length) = ([0.0; 2], 0.0, 0.0);
        for path in paths {
            let offset = |point| {
                let [across, up] = place(path, point);
                [across - origin[0], up - origin[1]]
            };
            let Some(mut from) = path.points.last().map(offset) else { continue };
            for (index, to) in path.points.iter().map(offset).enumerate() {
                let (cross, [across, up]) =
                    (from[0] * to[1] - to[0] * from[1], [to[0] - from[0], to[1] - from[1]]);
                moments = [0, 1].map(|axis| moments[axis] + (from[axis] + to[axis]) * cross);
                length += if index > 0 { (across * across + up * up).sqrt() } else { 0.0 };
                (twice_area, from) = (twice_area + cross, to);
            }
        }
        let shift = |axis: usize| if twice_area == 0.0 { 0.0 } else { moments[axis] / (3.0 * twice_area) };
        Measures { centre: [0, 1].map(|axis| origin[axis] + shift(axis)), area: twice_area / 2.0, length }
    }
}
