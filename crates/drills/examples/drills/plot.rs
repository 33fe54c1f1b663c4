//! Waste against lateness, as a picture.

use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;

const COLOURS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(0, 158, 115), RGBColor(213, 94, 0), RGBColor(90, 90, 90)];
const FONT: (&str, u32) = ("sans-serif", 15);

/// One way to claim, with a point for each of its settings.
pub struct Curve {
    pub name: &'static str,
    pub points: Vec<Point>,
}

pub struct Point {
    pub label: String,
    pub late_percent: f64,
    pub wasted_hours: f64,
}

pub fn draw(path: &Path, curves: &[Curve]) -> Result<()> {
    let place = |point: &Point| (point.late_percent, point.wasted_hours);
    let places = curves.iter().flat_map(|curve| &curve.points).map(place);
    let (right, top) = places.fold((1.0, 1.0), |(x, y), (a, b)| (a.max(x), b.max(y)));
    let page = SVGBackend::new(path, (640, 400)).into_drawing_area();
    page.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&page)
        .margin(12)
        .x_label_area_size(44)
        .y_label_area_size(52)
        .build_cartesian_2d(0.0..right * 1.1, 0.0..top * 1.15)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .x_labels(8)
        .y_labels(6)
        .x_label_formatter(&|percent| format!("{percent:.0}%"))
        .y_label_formatter(&|hours| format!("{hours:.0}"))
        .x_desc("the silent rover's tasks that were late")
        .y_desc("slot hours wasted on them, mean of a case")
        .label_style(FONT)
        .draw()?;
    for (curve, colour) in curves.iter().zip(COLOURS) {
        chart
            .draw_series(LineSeries::new(curve.points.iter().map(place), colour.stroke_width(2)))?
            .label(curve.name)
            .legend(move |(x, y)| Circle::new((x + 10, y), 4, colour.filled()));
        chart.draw_series(curve.points.iter().map(|point| {
            EmptyElement::at(place(point))
                + Circle::new((0, 0), 4, colour.filled())
                + Text::new(point.label.clone(), (7, -14), FONT.into_font().color(&colour))
        }))?;
    }
    let corner = SeriesLabelPosition::UpperRight;
    chart
        .configure_series_labels()
        .position(corner)
        .label_font(FONT)
        .background_style(WHITE)
        .draw()?;
    Ok(page.present()?)
}
