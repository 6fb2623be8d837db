//! Line and bar charts, as SVG. The page's style sheet gives their classes colours.

const WIDTH: f64 = 560.0;
const HEIGHT: f64 = 300.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 22.0;
const BOTTOM: f64 = HEIGHT - 44.0;

pub(super) struct Line {
    pub(super) name: String,
    pub(super) class: String,
    pub(super) points: Vec<(f64, f64)>,
}

#[derive(Default)]
pub(super) struct LineChart {
    pub(super) title: String,
    pub(super) x_label: String,
    pub(super) y_label: &'static str,
    pub(super) lines: Vec<Line>,
    /// Each point is a run of its own: give it a dot and a tick.
    pub(super) sweep: bool,
    /// A level to draw across, such as break-even.
    pub(super) level: Option<f64>,
    /// Named moments to draw upright.
    pub(super) events: Vec<(f64, &'static str)>,
}

/// Maps values to a span of the picture.
struct Scale {
    values: (f64, f64),
    pixels: (f64, f64),
    logarithmic: bool,
    ticks: Vec<f64>,
}

impl Scale {
    /// From zero to a round number that covers `most`.
    fn from_zero(most: f64, pixels: (f64, f64)) -> Self {
        let rough = most.max(1e-3) / 6.0;
        let decade = 10_f64.powf(rough.log10().floor());
        let step = [1.0, 2.0, 5.0].map(|n| n * decade).into_iter().find(|&step| step >= rough);
        let step = step.unwrap_or(10.0 * decade);
        let steps = (most / step).ceil().max(1.0);
        let ticks = (0..=steps as u32).map(|n| f64::from(n) * step).collect();
        Self { values: (0.0, steps * step), pixels, logarithmic: false, ticks }
    }

    /// With a tick at each value; logarithmic if they span a factor of ten.
    fn through(mut ticks: Vec<f64>, pixels: (f64, f64)) -> Self {
        ticks.sort_by(f64::total_cmp);
        ticks.dedup();
        let values = match ticks[..] {
            [least, .., most] => (least, most),
            [only] => (only / 2.0, only * 1.5),
            [] => (0.0, 1.0),
        };
        Self { values, pixels, logarithmic: values.0 > 0.0 && values.1 >= 10.0 * values.0, ticks }
    }

    fn at(&self, value: f64) -> f64 {
        let warp = |value: f64| if self.logarithmic { value.ln() } else { value };
        let share =
            (warp(value) - warp(self.values.0)) / (warp(self.values.1) - warp(self.values.0));
        self.pixels.0 + share * (self.pixels.1 - self.pixels.0)
    }
}

impl LineChart {
    pub(super) fn draw(&self) -> String {
        let points = || self.lines.iter().flat_map(|line| &line.points);
        let highest = points().map(|point| point.1).chain(self.level).fold(0.0, f64::max);
        let y = Scale::from_zero(highest, (BOTTOM, TOP));
        let xs = points().map(|point| point.0);
        let x = if self.sweep {
            Scale::through(xs.collect(), (LEFT + 12.0, RIGHT - 12.0))
        } else {
            Scale::from_zero(xs.fold(0.0, f64::max), (LEFT, RIGHT))
        };

        let mut svg = self.axes(&x, &y);
        for Line { class, points, .. } in &self.lines {
            let places = points.iter().map(|&(across, up)| (x.at(across), y.at(up)));
            let path: String = places.clone().map(|(x, y)| format!("{x:.1},{y:.1} ")).collect();
            svg += &format!(r#"<polyline class="{class}" points="{path}"/>"#);
            for ((x, y), (_, value)) in places.zip(points).filter(|_| self.sweep) {
                svg += &format!(r#"<circle class="{class}" cx="{x:.1}" cy="{y:.1}" r="3.5">"#);
                svg += &format!("<title>{value:.2}</title></circle>");
            }
        }
        let legend = self.lines.iter().map(|line| (line.name.as_str(), line.class.as_str()));
        figure(&self.title, HEIGHT, &svg, legend)
    }

    fn axes(&self, x: &Scale, y: &Scale) -> String {
        let mut svg = String::new();
        for &tick in &y.ticks {
            svg += &rule("grid", (LEFT, y.at(tick)), (RIGHT, y.at(tick)));
            svg += &text("end", LEFT - 6.0, y.at(tick) + 4.0, &number(tick));
        }
        for &tick in &x.ticks {
            svg += &text("middle", x.at(tick), BOTTOM + 17.0, &number(tick));
        }
        if let Some(level) = self.level {
            svg += &rule("mark", (LEFT, y.at(level)), (RIGHT, y.at(level)));
        }
        for &(moment, name) in &self.events {
            svg += &rule("mark", (x.at(moment), TOP - 4.0), (x.at(moment), BOTTOM));
            svg += &text("middle", x.at(moment), TOP - 9.0, name);
        }
        svg += &text("middle", (LEFT + RIGHT) / 2.0, HEIGHT - 8.0, &self.x_label);
        let upright = text("middle", -(TOP + BOTTOM) / 2.0, 11.0, self.y_label);
        svg + &format!(r#"<g transform="rotate(-90)">{upright}</g>"#)
    }
}

/// A bar for each row, divided among `parts`, which are a name and a class. Shares are of one.
pub(super) fn bars(title: &str, parts: &[(&str, &str)], rows: &[(String, Vec<f64>)]) -> String {
    const LABELS: f64 = 132.0;
    const PITCH: f64 = 34.0;
    let mut svg = String::new();
    for (row, (name, shares)) in rows.iter().enumerate() {
        let (mut left, top) = (LABELS, TOP + row as f64 * PITCH);
        svg += &text("end", LABELS - 8.0, top + 17.0, name);
        for ((part, class), share) in parts.iter().zip(shares) {
            let (width, percent) = (share.max(0.0) * (RIGHT - LABELS), 100.0 * share);
            svg += &format!(
                r#"<rect class="{class}" x="{left:.1}" y="{top}" width="{width:.1}" height="26"><title>{part}: {percent:.1}%</title></rect>"#
            );
            if width > 26.0 {
                svg += &text(
                    "middle inverse",
                    left + width / 2.0,
                    top + 17.0,
                    &format!("{percent:.0}%"),
                );
            }
            left += width;
        }
    }
    figure(title, TOP + rows.len() as f64 * PITCH, &svg, parts.iter().copied())
}

fn figure<'a>(
    title: &str,
    height: f64,
    svg: &str,
    legend: impl Iterator<Item = (&'a str, &'a str)>,
) -> String {
    let key = |(name, class)| format!(r#"<span><i class="{class}"></i>{}</span>"#, escape(name));
    format!(
        r#"<figure><figcaption>{title}</figcaption><svg viewBox="0 0 {WIDTH} {height}" role="img" aria-label="{title}">{svg}</svg><p class="legend">{}</p></figure>"#,
        legend.map(key).collect::<String>(),
        title = escape(title),
    )
}

fn rule(class: &str, (x1, y1): (f64, f64), (x2, y2): (f64, f64)) -> String {
    format!(r#"<line class="{class}" x1="{x1:.1}" y1="{y1:.1}" x2="{x2:.1}" y2="{y2:.1}"/>"#)
}

fn text(class: &str, x: f64, y: f64, words: &str) -> String {
    format!(r#"<text class="{class}" x="{x:.1}" y="{y:.1}">{}</text>"#, escape(words))
}

/// Without the noise that sums of floats leave.
fn number(value: f64) -> String {
    ((value * 1e4).round() / 1e4).to_string()
}

pub(super) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('"', "&quot;")
}
