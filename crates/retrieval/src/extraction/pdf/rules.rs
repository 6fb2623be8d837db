//! The thin lines on a page, which part a table's cells or strike words out.

use std::ops::Range;

use hayro_interpret::kurbo::Rect;

use super::glyph::{Glyph, quote, turn};
use crate::extraction::omissions::{Omission, Omissions};

struct Rule {
    /// Where it lies in one direction, and how far it reaches in the other.
    at: f64,
    reach: Range<f64>,
}

/// Each list is in the order of [`Rule::at`].
pub(super) struct Rules {
    across: Vec<Rule>,
    down: Vec<Rule>,
}

impl Rules {
    /// The rules as they lie for text that is written in the direction of `degrees`.
    pub(super) fn turned(rules: &[Rect], degrees: i32) -> Self {
        let (mut across, mut down) = (Vec::new(), Vec::new());
        for rule in rules.iter().filter(|_| degrees % 90 == 0) {
            let rule = turn(degrees).transform_rect_bbox(*rule);
            if rule.width() > 2.0 * rule.height().max(1.0) {
                across.push(Rule { at: rule.center().y, reach: rule.x0..rule.x1 });
            } else if rule.height() > 2.0 * rule.width().max(2.0) {
                down.push(Rule { at: rule.center().x, reach: rule.y0..rule.y1 });
            }
        }
        for rules in [&mut across, &mut down] {
            rules.sort_by(|one, other| one.at.total_cmp(&other.at));
        }
        Self { across, down }
    }

    /// The rules that run across `x` between two heights, from the top down.
    pub(super) fn across(
        &self,
        x: f64,
        between: Range<f64>,
    ) -> impl DoubleEndedIterator<Item = f64> {
        crossing(&self.across, x, between).map(|it| it.at)
    }

    /// The rules that run down through the height `y` between two places, from the left.
    pub(super) fn down(&self, y: f64, between: Range<f64>) -> impl DoubleEndedIterator<Item = f64> {
        crossing(&self.down, y, between).map(|it| it.at)
    }

    /// Leaves out the glyphs that have a rule through them, which ends about where they do.
    pub(super) fn without_struck(
        &self,
        glyphs: Vec<Glyph>,
        omissions: &mut Omissions,
    ) -> Vec<Glyph> {
        let rule_through = |it: &Glyph| {
            let mut rules =
                crossing(&self.across, it.middle(), it.y - 0.5 * it.size..it.y - 0.12 * it.size);
            rules.next().map(|rule| rule.reach.clone())
        };
        let marked = Vec::from_iter(glyphs.into_iter().map(|it| (rule_through(&it), it)));
        let mut kept = Vec::with_capacity(marked.len());
        for run in marked.chunk_by(|one, other| one.0 == other.0) {
            let mut glyphs = run.iter().map(|(_, it)| it.clone());
            let (first, last) = (&run[0].1, &run[run.len() - 1].1);
            let length = first.x.end.max(last.x.end) - first.x.start.min(last.x.start);
            // A longer rule is a part of a drawing, or a blank on which the text was typed too low.
            match &run[0].0 {
                Some(rule)
                    if rule.end - rule.start < length + 4.0 * first.size && !first.is_typed =>
                {
                    omissions.add(Omission::Struck, &quote(&Vec::from_iter(glyphs.clone())));
                    kept.extend(glyphs.by_ref().map(|it| Glyph { text: " ".into(), ..it }));
                }
                _ => kept.extend(glyphs),
            }
        }
        kept
    }
}

fn crossing(
    rules: &[Rule],
    place: f64,
    between: Range<f64>,
) -> impl DoubleEndedIterator<Item = &Rule> {
    let [first, last] =
        [between.start, between.end].map(|end| rules.partition_point(|it| it.at < end));
    rules[first..last.max(first)].iter().filter(move |it| it.reach.contains(&place))
}
