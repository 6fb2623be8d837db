//! Line and bar charts, as SVG, in colours that suit a light page and a dark one.

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;
use serde::Serialize;

const SIZE: (u32, u32) = (560, 300);
const GREY: RGBColor = RGBColor(0x7a, 0x82, 0x8c);
/// Indexed by arm, or by part of a bar.
const COLOURS: [RGBColor; 8] = [
    GREY,
    RGBColor(0x1f, 0x74, 0xc4),
    RGBColor(0xc7, 0x7c, 0x0a),
    RGBColor(0x7e, 0x5b, 0xb5),
    RGBColor(0x1b, 0x8a, 0x5a),
    RGBColor(0xcc, 0x44, 0x39),
    RGBColor(0x4a, 0x3f, 0x35),
    RGBColor(0xaa, 0xb1, 0xb9),
];

/// A chart that has been drawn.
#[derive(Serialize)]
pub(super) struct Figure {
    title: String,
    svg: String,
}

pub(super) struct Line {
    pub(super) name: String,
    pub(super) colour: usize,
    /// Whether to draw it thinner, to tell it from another line of the same colour.
    pub(super) secondary: bool,
    pub(super) points: Vec<(f64, f64)>,
}

#[derive(Default)]
pub(super) struct LineChart {
    pub(super) title: String,
    pub(super) x_label: String,
    pub(super) y_label: &'static str,
    pub(super) lines: Vec<Line>,
    /// Each point is a run of its own, and gets a dot.
    pub(super) sweep: bool,
    /// Named values of x, to be marked.
    pub(super) events: Vec<(f64, &'static str)>,
}

impl LineChart {
    pub(super) fn draw(&self) -> Figure {
        let points = || self.lines.iter().flat_map(|line| &line.points);
        let (right, top) = points().fold((1e-3, 1e-3), |(x, y), it| (it.0.max(x), it.1.max(y)));
        figure(&self.title, |area| {
            let mut chart = ChartBuilder::on(area)
                .margin(12)
                .x_label_area_size(36)
                .y_label_area_size(56)
                .build_cartesian_2d(0.0..1.04 * right, 0.0..1.2 * top)?;
            let plain = |value: &f64| ((value * 1e4).round() / 1e4).to_string();
            chart
                .configure_mesh()
                .max_light_lines(0)
                .bold_line_style(GREY.mix(0.25))
                .axis_style(GREY)
                .label_style(font())
                .x_label_formatter(&plain)
                .y_label_formatter(&plain)
                .x_desc(&self.x_label)
                .y_desc(self.y_label)
                .draw()?;
            for &(x, name) in &self.events {
                chart.draw_series(DashedLineSeries::new(
                    [(x, 0.0), (x, 1.1 * top)],
                    2,
                    3,
                    GREY.into(),
                ))?;
                chart.draw_series([Text::new(name, (x, 1.17 * top), font())])?;
            }
            for line in &self.lines {
                let style =
                    COLOURS[line.colour].filled().stroke_width(if line.secondary { 1 } else { 3 });
                let series = LineSeries::new(line.points.clone(), style)
                    .point_size(if self.sweep { 3 } else { 0 });
                chart
                    .draw_series(series)?
                    .label(&line.name)
                    .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
            }
            Ok(chart
                .configure_series_labels()
                .position(SeriesLabelPosition::LowerRight)
                .label_font(font())
                .draw()?)
        })
    }
}

/// A bar for each row, divided among `parts`. A row's shares should add up to 1.
pub(super) fn bars(title: &str, parts: &[&str], rows: &[(String, Vec<f64>)]) -> Figure {
    figure(title, |area| {
        let mut chart =
            ChartBuilder::on(area).build_cartesian_2d(-0.45..1.6, rows.len() as f64..0.0)?;
        let top = |row: usize| row as f64 + 0.1;
        chart.draw_series(
            rows.iter()
                .enumerate()
                .map(|(row, (name, _))| Text::new(name.clone(), (-0.45, top(row) + 0.3), font())),
        )?;
        for ((part, name), colour) in parts.iter().enumerate().zip(COLOURS) {
            let bar = |(row, (_, shares)): (usize, &(String, Vec<f64>))| {
                let [left, right] =
                    [part, part + 1].map(|end| shares[..end].iter().map(|it| it.max(0.0)).sum());
                Rectangle::new([(left, top(row)), (right, top(row) + 0.8)], colour.filled())
            };
            chart
                .draw_series(rows.iter().enumerate().map(bar))?
                .label(*name)
                .legend(move |at| Circle::new(at, 5, colour.filled()));
        }
        Ok(chart
            .configure_series_labels()
            .legend_area_size(12)
            .position(SeriesLabelPosition::MiddleRight)
            .label_font(font())
            .draw()?)
    })
}

fn figure(title: &str, draw: impl FnOnce(&DrawingArea<SVGBackend, Shift>) -> Result<()>) -> Figure {
    let mut svg = String::new();
    draw(&SVGBackend::with_string(&mut svg, SIZE).into_drawing_area()).expect("it draws in memory");
    Figure { title: title.into(), svg }
}

fn font() -> TextStyle<'static> {
    ("sans-serif", 14).into_font().color(&GREY)
}
