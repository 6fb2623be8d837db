//! Takes the library's drawing of a page, and keeps the glyphs that stay in sight and the rules between them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hayro_interpret::font::{self, GlyphRun};
use hayro_interpret::hayro_cmap::WritingMode;
use hayro_interpret::hayro_syntax::object::Dict;
use hayro_interpret::hayro_syntax::page::Page;
use hayro_interpret::kurbo::{BezPath, PathEl, PathSeg, Point, Rect, Shape};
use hayro_interpret::{
    BlendMode, ClipPath, Context, Device, DrawMode, DrawProps, Image, ImageDrawProps,
    InterpreterCache, InterpreterSettings, InterpreterWarning, Paint, RenderContent, SoftMask,
    TransformExt, interpret_page,
};

use super::annotations::{self, text_string};
use super::glyph::{Glyph, Places, quote, turn, turn_columns};
use super::letters::text_of;
use crate::extraction::omissions::{Omission, Omissions};

/// The library measures a glyph in thousandths of its font's size.
const EM: f64 = 1000.0;
/// The thickest line, in points, that is taken for a rule.
const RULE_POINTS: f64 = 3.0;
const PAPER: Colour = [255; 4];

type Colour = [u8; 4];

pub(super) struct Drawing {
    /// In the order in which they were drawn.
    pub(super) glyphs: Vec<Glyph>,
    /// The thin lines that run across the page or down it.
    pub(super) rules: Vec<Rect>,
    pub(super) width: f64,
    pub(super) is_from_tex: bool,
    /// How many strings the page's own content showed.
    pub(super) strings: usize,
    /// The share of the page that pictures cover.
    pictures: f64,
    /// How many curves it has, since a program may draw letters as shapes.
    curves: usize,
    has_recognised_text: bool,
}

impl Drawing {
    /// Whether the page, which has this many `letters` of text, may say much in pictures.
    pub(super) fn has_unread_pictures(&self, letters: usize, few: usize) -> bool {
        let is_drawn = letters < few && (self.pictures > 0.2 || self.curves > 10 * few);
        let is_bare = letters == 0 && (self.pictures > 0.0 || self.curves > few);
        !self.has_recognised_text
            && (is_drawn || is_bare || self.pictures > 0.5 && letters < 3 * few)
    }
}

/// `None` if a font could not be loaded.
pub(super) fn draw<'a>(
    page: &Page<'a>,
    cache: &InterpreterCache<'a>,
    is_from_tex: bool,
    omissions: &mut Omissions,
) -> Option<Drawing> {
    let (width, height) = page.render_dimensions();
    let paper = Rect::new(0.0, 0.0, width.into(), height.into());
    let to_page = page.initial_transform(true).to_kurbo();
    let has_lost_font = Arc::new(AtomicBool::new(false));
    let mut canvas = Canvas { clips: vec![(paper, true)], is_from_tex, ..Canvas::default() };
    let mut strings = 0;
    for render_content in [RenderContent::PAGE, RenderContent::ANNOTATIONS] {
        let has_lost_font = has_lost_font.clone();
        let warning_sink = Arc::new(move |warning| {
            let is_font = matches!(warning, InterpreterWarning::UnsupportedFont);
            has_lost_font.fetch_or(is_font, Ordering::Relaxed);
        });
        let settings = InterpreterSettings { render_content, warning_sink, ..Default::default() };
        (strings, canvas.is_typed) = (canvas.strings, render_content == RenderContent::ANNOTATIONS);
        interpret_page(
            page,
            &mut Context::new(to_page, paper, cache, page.xref(), settings),
            &mut canvas,
        );
    }
    let pictures = canvas.pictures.iter().map(Rect::area).sum::<f64>() / paper.area();
    let (mut glyphs, has_recognised_text) = canvas.glyphs_in_sight(omissions);
    annotations::add(page, to_page, &mut glyphs, &mut canvas.rules, omissions);
    turn_columns(&mut glyphs);
    let Canvas { rules, curves, .. } = canvas;
    let drawing = Drawing {
        glyphs,
        rules,
        width: paper.width(),
        is_from_tex,
        strings,
        pictures,
        curves,
        has_recognised_text,
    };
    (!has_lost_font.load(Ordering::Relaxed)).then_some(drawing)
}

#[derive(Default)]
struct Canvas {
    marks: Vec<Mark>,
    areas: Vec<Area>,
    pictures: Vec<Rect>,
    rules: Vec<Rect>,
    strings: usize,
    curves: usize,
    is_typed: bool,
    is_from_tex: bool,
    /// The bounds of each clip, and whether it lets paint through everywhere within them.
    clips: Vec<(Rect, bool)>,
    /// For each open group, whether it hides what lies under it.
    groups: Vec<bool>,
    /// For each open span of marked content, its first mark and the text that it says that it stands for.
    spans: Vec<(usize, Option<String>)>,
}

/// A glyph, and how it was drawn.
struct Mark {
    glyph: Glyph,
    /// `None` for a pattern. An invisible glyph's is transparent.
    colour: Option<Colour>,
    is_clipped: bool,
    /// How many areas had been painted before it.
    areas_before: usize,
}

/// A part of the page that was painted.
struct Area {
    bounds: Rect,
    /// Known only for an opaque rectangle.
    colour: Option<Colour>,
}

impl Canvas {
    fn clip(&self) -> Rect {
        self.clips.last().map(|it| it.0).unwrap_or_default()
    }

    /// Whether a shape reaches all of its bounds that lie within the clip's.
    fn is_solid(&self, shape: &BezPath) -> bool {
        let outlines = shape.elements().chunk_by(|_, next| !matches!(next, PathEl::MoveTo(_)));
        // A second outline may be a hole, and its area is added or taken away by how it winds.
        outlines.filter(|it| it.len() > 1).count() == 1
            && (shape.area().abs() / shape.bounding_box().area() - 1.0).abs() < 0.01
            && self.clips.last().is_some_and(|it| it.1)
    }

    /// Also says whether some of them are the invisible text that OCR puts on a scan.
    fn glyphs_in_sight(&mut self, omissions: &mut Omissions) -> (Vec<Glyph>, bool) {
        let (mut seen, mut hidden, mut has_recognised_text) = (Vec::new(), Vec::new(), false);
        let mut places = Places::default();
        for Mark { glyph, colour, is_clipped, areas_before } in std::mem::take(&mut self.marks) {
            let centre = glyph.centre();
            let (under, over) = self.areas.split_at(areas_before);
            let backdrop = under
                .iter()
                .rfind(|it| it.bounds.contains(centre))
                .map_or(Some(PAPER), |it| it.colour);
            let is_clear = colour.is_some_and(|it| it[3] == 0);
            let is_recognised = is_clear && self.pictures.iter().any(|it| it.contains(centre));
            let covers = |it: &Area| {
                it.colour.is_some()
                    && it.bounds.contains(centre)
                    && it.bounds.size().min_side() > 0.4 * glyph.size
            };
            let is_hidden = is_clipped
                || !is_recognised
                    && (is_clear
                        || colour.is_some() && colour == backdrop
                        || over.iter().any(covers));
            if is_hidden {
                hidden.push(glyph);
                continue;
            }
            has_recognised_text |= is_recognised;
            // A program may make a letter bold, or give it a shadow, by drawing it twice.
            if !places.has(&glyph) || glyph.x.is_empty() {
                places.add(&glyph);
                seen.push(glyph);
            }
        }
        for line in hidden.chunk_by(|one, other| (one.y - other.y).abs() < one.size / 2.0) {
            if !line.iter().all(|it| it.is_space() || places.has(it)) {
                omissions.add(Omission::Hidden, &quote(line));
            }
        }
        (seen, has_recognised_text)
    }

    fn fill(&mut self, shape: &BezPath, props: &DrawProps) {
        let bounds = shape.bounding_box();
        if bounds.size().min_side() <= RULE_POINTS {
            return self.rules.push(bounds);
        }
        let is_plain = props.blend_mode == BlendMode::Normal && props.soft_mask.is_none();
        let is_opaque = is_plain && self.groups.iter().all(|&it| it) && self.is_solid(shape);
        let colour = colour_of(&props.paint).filter(|it| is_opaque && it[3] == u8::MAX);
        self.areas.push(Area { bounds: bounds.intersect(self.clip()), colour });
    }
}

impl<'a> Device<'a> for Canvas {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, 'a>, props: DrawProps<'a>, mode: &DrawMode) {
        self.strings += 1;
        let colour = if matches!(mode, DrawMode::Invisible) {
            Some([0; 4])
        } else {
            colour_of(&props.paint)
        };
        for drawn in run.glyphs() {
            let transform = props.transform * drawn.transform();
            let [origin, right, up] =
                [(0.0, 0.0), (EM, 0.0), (0.0, EM)].map(|it| transform * Point::from(it));
            let (along, size) = (right - origin, (up - origin).hypot());
            let is_vertical = run.writing_mode() == WritingMode::Vertical;
            let degrees = 5 * (along.atan2().to_degrees() / 5.0).round() as i32
                + if is_vertical { 90 } else { 0 };
            let degrees = degrees.rem_euclid(360);
            let start = turn(degrees) * origin;
            let advance = match &**drawn {
                _ if is_vertical => Some(EM as f32),
                font::Glyph::Outline(it) => it.advance_width(),
                font::Glyph::Type3(it) => it.advance_width(),
            };
            // The library stretches a glyph of a substitute font, whose advance already says so.
            let is_substitute = matches!(&**drawn, font::Glyph::Outline(it)
                if (along.hypot() - size).abs() > 0.01 * size && it.font_data().is_none());
            let em = if is_substitute { size } else { along.hypot() };
            let width = advance.map_or(0.5, |it| f64::from(it.abs()) / EM) * em;
            let (text, x, is_typed) =
                (text_of(drawn, self.is_from_tex), start.x..start.x + width, self.is_typed);
            let glyph = Glyph { text, x, y: start.y, size: size.max(0.01), degrees, is_typed };
            let is_clipped =
                !self.clip().inflate(1.0, 1.0).contains(glyph.centre()) || !width.is_finite();
            self.marks.push(Mark { glyph, colour, is_clipped, areas_before: self.areas.len() });
        }
    }

    fn begin_marked_content(&mut self, _: &[u8], properties: Option<&Dict<'_>>) {
        self.spans
            .push((self.marks.len(), properties.and_then(|it| text_string(it, "ActualText"))));
    }

    /// Where letters join or change places, as in Hindi and Thai, only the span knows which they are.
    fn end_marked_content(&mut self) {
        let Some((first, Some(text))) = self.spans.pop() else { return };
        let marks = self.marks.split_off(first.min(self.marks.len()));
        let joined = marks.into_iter().reduce(|one, other| {
            let (mut kept, other) =
                if one.glyph.x.is_empty() { (other, one) } else { (one, other) };
            let (x, Glyph { x: more, y, size, .. }) = (&mut kept.glyph.x, other.glyph);
            if (y - kept.glyph.y).abs() < size / 2.0 && !more.is_empty() {
                *x = x.start.min(more.start)..x.end.max(more.end);
            }
            kept
        });
        if let Some(mut mark) = joined.filter(|_| !text.is_empty()) {
            mark.glyph.text = text;
            self.marks.push(mark);
        }
    }

    fn draw_path(&mut self, path: &BezPath, props: DrawProps<'a>, mode: &DrawMode) {
        let path = props.transform * path;
        self.curves += path.iter().filter(|it| matches!(it, PathEl::CurveTo(..))).count();
        if matches!(mode, DrawMode::Stroke(_) | DrawMode::FillAndStroke(..)) {
            let lines = path.segments().filter(|it| matches!(it, PathSeg::Line(_)));
            self.rules
                .extend(lines.map(|it| it.bounding_box()).filter(|it| it.size().min_side() < 0.5));
        }
        if matches!(mode, DrawMode::Fill(_) | DrawMode::FillAndStroke(..)) {
            let parts = path.elements().chunk_by(|_, next| !matches!(next, PathEl::MoveTo(_)));
            let parts = Vec::from_iter(parts.map(|it| it.bounding_box()));
            match parts.iter().all(|it| it.size().min_side() <= RULE_POINTS) {
                true => self.rules.extend(parts),
                false => self.fill(&path, &props),
            }
        }
    }

    fn draw_image(&mut self, image: Image<'a, '_>, props: ImageDrawProps<'a>) {
        let pixels = Rect::new(0.0, 0.0, image.width().into(), image.height().into());
        let bounds = props.transform.transform_rect_bbox(pixels).intersect(self.clip());
        self.pictures.push(bounds);
        self.areas.push(Area { bounds, colour: None });
    }

    fn push_clip_path(&mut self, clip: &ClipPath) {
        let bounds = self.clip().intersect(clip.path.bounding_box());
        self.clips.push((bounds, self.is_solid(&clip.path)));
    }

    fn pop_clip(&mut self) {
        self.clips.truncate(self.clips.len().max(2) - 1);
    }

    fn push_transparency_group(
        &mut self,
        opacity: f32,
        mask: Option<SoftMask<'a>>,
        blend: BlendMode,
        _: bool,
        _: bool,
    ) {
        self.groups.push(opacity >= 1.0 && mask.is_none() && blend == BlendMode::Normal);
    }

    fn pop_transparency_group(&mut self) {
        self.groups.pop();
    }
}

fn colour_of(paint: &Paint) -> Option<Colour> {
    if let Paint::Color(colour) = paint { Some(colour.to_rgba().to_rgba8()) } else { None }
}
