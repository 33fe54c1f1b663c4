//! Semi-global matching (Hirschmüller's method) on census costs, which ignore exposure.

use image::GrayImage;

/// The census window reaches this far from its centre, which fills 48 bits.
const CENSUS_RADIUS: i64 = 3;
/// Matches that would lie outside the right image get the cost of a chance match.
const CHANCE_COST: u8 = 24;
/// The penalties for a change of one disparity between neighbours, and for a larger one.
const SLANT_PENALTY: u16 = 12;
const JUMP_PENALTY: u16 = 100;
/// A smooth patch of fewer pixels than this is taken for a false match.
const LEAST_PATCH: usize = 100;

/// For each pixel of the left image, how far left its match lies in the right one.
pub struct Disparities {
    width: usize,
    values: Vec<Option<f32>>,
}

impl Disparities {
    pub fn rows(&self) -> impl Iterator<Item = &[Option<f32>]> {
        self.values.chunks(self.width)
    }
}

#[derive(Clone, Copy)]
struct Shape {
    width: usize,
    height: usize,
    disparities: usize,
}

pub fn semi_global(left: &GrayImage, right: &GrayImage, disparities: usize) -> Disparities {
    let shape = Shape { width: left.width() as usize, height: left.height() as usize, disparities };
    let costs = costs(&census(left), &census(right), shape);
    let mut sums = vec![0; costs.len()];
    for direction in [(1, 0), (-1, 0), (0, 1), (0, -1), (1, 1), (-1, -1), (1, -1), (-1, 1)] {
        add_paths(&costs, &mut sums, shape, direction);
    }
    let rows = sums.chunks(shape.width * disparities);
    let mut values: Vec<_> = rows.flat_map(|row| choose(row, shape)).collect();
    drop_small_patches(&mut values, shape.width);
    Disparities { width: shape.width, values }
}

/// One bit for each neighbour that is darker than the pixel.
fn census(image: &GrayImage) -> Vec<u64> {
    let at = |x: i64, y: i64| {
        let clamp = |k: i64, size: u32| k.clamp(0, i64::from(size) - 1) as u32;
        image.get_pixel(clamp(x, image.width()), clamp(y, image.height()))[0]
    };
    let reach = || -CENSUS_RADIUS..=CENSUS_RADIUS;
    let signature = |(x, y, centre): (u32, u32, &image::Luma<u8>)| {
        let window = reach().flat_map(|dy| reach().map(move |dx| (dx, dy)));
        let window = window.map(|(dx, dy)| at(i64::from(x) + dx, i64::from(y) + dy));
        window.fold(0, |bits, neighbour| bits << 1 | u64::from(neighbour < centre[0]))
    };
    image.enumerate_pixels().map(signature).collect()
}

/// Indexed by row, column and disparity.
fn costs(left: &[u64], right: &[u64], shape: Shape) -> Vec<u8> {
    let mut costs = vec![CHANCE_COST; left.len() * shape.disparities];
    for (pixel, costs) in costs.chunks_mut(shape.disparities).enumerate() {
        let candidates = right[pixel - pixel % shape.width..=pixel].iter().rev();
        for (cost, candidate) in costs.iter_mut().zip(candidates) {
            *cost = (left[pixel] ^ candidate).count_ones() as u8;
        }
    }
    costs
}

/// Adds the cost of the cheapest path that reaches each pixel and disparity from one direction.
fn add_paths(costs: &[u8], sums: &mut [u16], shape: Shape, (dx, dy): (isize, isize)) {
    let Shape { width, height, disparities } = shape;
    let along = |k: usize, size: usize, step: isize| if step < 0 { size - 1 - k } else { k };
    // Zeros stand for the outside of the image, where paths begin.
    let outside = vec![0; disparities];
    let (mut last_row, mut row) = (vec![0; width * disparities], vec![0; width * disparities]);
    let mut paths = outside.clone();
    for y in (0..height).map(|k| along(k, height, dy)) {
        for x in (0..width).map(|k| along(k, width, dx)) {
            let source = if dy == 0 { &row } else { &last_row };
            let before = match x.checked_add_signed(-dx).filter(|&x| x < width) {
                Some(x) => &source[x * disparities..][..disparities],
                None => &outside,
            };
            let cell = (y * width + x) * disparities;
            extend_paths(before, &costs[cell..][..disparities], &mut paths);
            row[x * disparities..][..disparities].copy_from_slice(&paths);
            for (sum, path) in sums[cell..].iter_mut().zip(&paths) {
                *sum += path;
            }
        }
        std::mem::swap(&mut last_row, &mut row);
    }
}

/// Written as separate passes over slices, which the compiler turns into vector code.
fn extend_paths(before: &[u16], costs: &[u8], paths: &mut [u16]) {
    let least = before.iter().copied().min().unwrap_or(0);
    let relax = |paths: &mut [u16], neighbours: &[u16]| {
        for (path, neighbour) in paths.iter_mut().zip(neighbours) {
            *path = (*path).min(neighbour + SLANT_PENALTY);
        }
    };
    paths.copy_from_slice(before);
    relax(paths, &before[1..]);
    relax(&mut paths[1..], before);
    for (path, &cost) in paths.iter_mut().zip(costs) {
        *path = (*path).min(least + JUMP_PENALTY) - least + u16::from(cost);
    }
}

/// The best disparity for each pixel of a row, kept only if the right image chooses it too.
fn choose(sums: &[u16], Shape { width, disparities, .. }: Shape) -> Vec<Option<f32>> {
    let sum = |x: usize, disparity: usize| sums[x * disparities + disparity];
    let from_right: Vec<_> = (0..width)
        .map(|x| (0..disparities.min(width - x)).min_by_key(|&d| sum(x + d, d)))
        .collect();
    let best = |x: usize| {
        let d = (0..disparities).min_by_key(|&d| sum(x, d))?;
        // A best match at the edge of the search may only be the slope towards one beyond it.
        if d == 0 || d + 1 == disparities || d >= x || from_right[x - d]?.abs_diff(d) > 1 {
            return None;
        }
        // Census costs rise in a V around the true match, so this fits a V and not a parabola.
        let [below, at, above] = [d - 1, d, d + 1].map(|d| f32::from(sum(x, d)));
        Some(d as f32 + (below - above) / (2.0 * (below.max(above) - at)))
    };
    (0..width).map(best).collect()
}

fn drop_small_patches(values: &mut [Option<f32>], width: usize) {
    let mut seen = vec![false; values.len()];
    for start in 0..values.len() {
        if std::mem::replace(&mut seen[start], true) {
            continue;
        }
        let mut patch = vec![start];
        let mut next = 0;
        while let Some(&pixel) = patch.get(next) {
            next += 1;
            let left = pixel.checked_sub(1).filter(|_| pixel % width > 0);
            let right = Some(pixel + 1).filter(|right| right % width > 0);
            let below = Some(pixel + width).filter(|&below| below < values.len());
            for other in [left, right, pixel.checked_sub(width), below].into_iter().flatten() {
                let pair = values[pixel].zip(values[other]);
                if !seen[other] && pair.is_some_and(|(a, b)| (a - b).abs() <= 1.0) {
                    seen[other] = true;
                    patch.push(other);
                }
            }
        }
        if patch.len() < LEAST_PATCH {
            for pixel in patch {
                values[pixel] = None;
            }
        }
    }
}
