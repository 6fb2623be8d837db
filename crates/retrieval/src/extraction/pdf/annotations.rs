//! What was typed onto a page or into its form, and what was struck out on it.
//!
//! The library draws an annotation that comes with its appearance. A viewer makes one up for the others.

use hayro_interpret::RectExt;
use hayro_interpret::hayro_syntax::object::{self, Array, Dict, Name};
use hayro_interpret::hayro_syntax::page::Page;
use hayro_interpret::kurbo::{Affine, Rect};

use super::glyph::Glyph;
use crate::extraction::omissions::{Omission, Omissions};

/// The flags of an annotation that is not shown on a screen.
const UNSEEN: u32 = 0b10_0010;
/// The flags of a field for a password, and of a button that has no state.
const NO_VALUE: u32 = 1 << 13 | 1 << 16;
const TYPED_SIZE: f64 = 10.0;
/// The letters from 0x80 to 0xa0 in PDFDocEncoding, which is otherwise Latin-1.
const OWN_LETTERS: &str = "•†‡…—–ƒ⁄‹›−‰„“”‘’‚™ﬁﬂŁŒŠŸŽıłœšž €";

pub(super) fn add(
    page: &Page,
    to_page: Affine,
    glyphs: &mut Vec<Glyph>,
    rules: &mut Vec<Rect>,
    omissions: &mut Omissions,
) {
    let Some(annotations) = page.raw().get::<Array>("Annots") else { return };
    for annotation in annotations.filter_iter::<Dict>() {
        let Some(place) = annotation.get::<object::Rect>("Rect") else { continue };
        if annotation.get::<u32>("F").unwrap_or(0) & UNSEEN != 0 {
            continue;
        }
        let place = to_page.transform_rect_bbox(place.to_kurbo());
        let is_inside = |it: &Glyph| it.is_typed && place.contains(it.centre());
        let contents = text_string(&annotation, "Contents").unwrap_or_default();
        let name = |dict: &Dict, key| dict.get::<Name>(key).map(|it| it.as_str().to_owned());
        let text = match name(&annotation, "Subtype").as_deref() {
            Some("FreeText") => contents,
            Some("Widget")
                if inherited(&annotation, |it| it.get("Ff")).unwrap_or(0_u32) & NO_VALUE != 0 =>
            {
                continue;
            }
            Some("Widget")
                if inherited(&annotation, |it| name(it, "FT")).is_some_and(|it| it == "Btn") =>
            {
                glyphs.retain(|it| !is_inside(it));
                let state = name(&annotation, "AS").or_else(|| name(&annotation, "V"));
                if state.is_some_and(|it| it != "Off") { "[x]" } else { "[ ]" }.into()
            }
            Some("Widget") => inherited(&annotation, |it| text_string(it, "V")).unwrap_or_default(),
            Some("StrikeOut") => {
                let corners = annotation.get::<Vec<f64>>("QuadPoints").unwrap_or_default();
                let quad =
                    |it: &[f64]| Rect::new(it[0], it[1], it[6], it[7]).union_pt((it[4], it[5]));
                let lines = corners.chunks_exact(8).map(|it| to_page.transform_rect_bbox(quad(it)));
                let lines = lines.chain(corners.is_empty().then_some(place));
                rules.extend(lines.map(|it| Rect::new(it.x0, it.center().y, it.x1, it.center().y)));
                continue;
            }
            Some("Link" | "Popup") => continue,
            _ => {
                omissions.add(Omission::Comment, &contents);
                continue;
            }
        };
        if !text.trim().is_empty() && !glyphs.iter().any(|it| is_inside(it) && !it.is_space()) {
            // Its first line is at the top of a tall box, and in the middle of a low one.
            let y = place.center().y.min(place.y0 + TYPED_SIZE) + 0.3 * TYPED_SIZE;
            let x = place.x0..place.x1.min(place.x0 + TYPED_SIZE / 2.0 * text.len() as f64);
            glyphs.push(Glyph { text, x, y, size: TYPED_SIZE, degrees: 0, is_typed: true });
        }
    }
}

/// A field takes what it lacks from its parents.
fn inherited<'a, T>(field: &Dict<'a>, get: impl Fn(&Dict<'a>) -> Option<T>) -> Option<T> {
    let parents = std::iter::successors(Some(field.clone()), |it| it.get("Parent"));
    parents.take(16).find_map(|it| get(&it))
}

pub(super) fn text_string(dict: &Dict, key: &str) -> Option<String> {
    let string = dict.get::<object::String>(key)?;
    let bytes = string.as_bytes();
    let letter = |&byte: &u8| {
        let own = byte.checked_sub(0x80).and_then(|at| OWN_LETTERS.chars().nth(at.into()));
        own.unwrap_or(byte.into())
    };
    Some(match encoding_rs::Encoding::for_bom(bytes) {
        Some((encoding, _)) => encoding.decode(bytes).0.into_owned(),
        None => bytes.iter().map(letter).collect(),
    })
}
