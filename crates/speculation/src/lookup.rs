//! Prompt lookup: drafts from text that repeats within one chat, such as a quoted document.
//!
//! If a text's last tokens have occurred in it before, what followed them then is drafted. That takes no
//! model and no peer. Only the stream's own text is searched. All that streams share is how often matches
//! of each length have been right.

use model::Token;

use crate::constants::lookup::{
    CONFIDENCES, LEAST_CHANCE, MAX_MATCHES, MAX_TOKENS, SEARCHED_TOKENS,
};
use crate::reputation::{Calibration, Claim};

/// What has been looked up for a stream's next pass.
#[derive(Debug, Default)]
pub(crate) struct Lookup {
    /// How many of the text's last tokens matched.
    matched: usize,
    /// What followed the match, each token with its chance of being right if those before it are.
    drafts: Vec<(Token, f32)>,
}

impl Lookup {
    /// The draft tokens that are likely enough to be offered.
    pub(crate) fn offers(&self) -> impl Iterator<Item = (Token, f32)> {
        self.drafts.iter().scan(1.0, |reached, &(token, chance)| {
            *reached *= chance;
            (*reached >= LEAST_CHANCE).then_some((token, chance))
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct PromptLookup {
    calibration: Calibration,
}

impl PromptLookup {
    /// The drafts that may follow `text`.
    pub(crate) fn draft(&self, text: &[Token]) -> Lookup {
        let Some((matched, end)) = longest_match(text) else { return Lookup::default() };
        // A match that runs into the end of the text is a loop, so its drafts go round again.
        let tokens = text[end..].iter().cycle().take(MAX_TOKENS).zip(matched..);
        let drafts = tokens.map(|(&token, length)| (token, self.calibration.chance(claim(length))));
        Lookup { matched, drafts: drafts.collect() }
    }

    /// Scores the drafts that a pass's `tokens` show to be right or wrong, whether or not it verified them.
    pub(crate) fn score(&mut self, lookup: &Lookup, tokens: &[Token]) {
        for ((&(draft, _), &truth), length) in
            lookup.drafts.iter().zip(tokens).zip(lookup.matched..)
        {
            self.calibration.score(claim(length), draft == truth);
            if draft != truth {
                return;
            }
        }
    }
}

/// What is claimed of a token that follows a match of this `length`.
fn claim(length: usize) -> Claim {
    let band = CONFIDENCES.iter().rfind(|&&(least, _)| length >= least);
    Claim::new(0, band.map_or(0.0, |&(_, confidence)| confidence))
}

/// The length and the end of the longest earlier occurrence of the text's last tokens, if at least two match.
/// Of equals it is the latest.
fn longest_match(text: &[Token]) -> Option<(usize, usize)> {
    let &[.., before, last] = text else { return None };
    let first = text.len().saturating_sub(SEARCHED_TOKENS);
    let pairs = text[first..text.len() - 1].windows(2).enumerate().rev();
    let ends = pairs.filter(|(_, pair)| pair[1] == last && pair[0] == before);
    let ends = ends.map(|(start, _)| first + start + 2).take(MAX_MATCHES);
    let length = |end: usize| {
        let backwards = text[..end].iter().rev().zip(text.iter().rev());
        backwards.take(MAX_TOKENS).take_while(|(a, b)| a == b).count()
    };
    ends.map(|end| (length(end), end)).max()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{spell, tokens};

    fn drafts(text: &str) -> String {
        let lookup = PromptLookup::default().draft(&tokens(text));
        spell(&Vec::from_iter(lookup.drafts.iter().take(5).map(|&(token, _)| token)))
    }

    #[test]
    fn what_followed_the_longest_and_then_the_latest_match_is_drafted() {
        assert_eq!(drafts("xab12345 yab67890 xab"), "12345");
        assert_eq!(drafts("xab12345 yab67890 zab"), "67890");
        assert_eq!(drafts("abcab"), "cabca");
        assert_eq!(["", "a", "ab", "ab cb"].map(drafts), [""; 4]);
    }

    #[test]
    fn a_match_is_offered_only_as_far_as_matches_of_its_length_have_been_right() {
        let (short, long) = (tokens("ab12345 ab"), tokens("quoted text 12345 quoted text "));
        let mut lookup = PromptLookup::default();
        assert_eq!(lookup.draft(&long).offers().count(), 0);
        for _ in 0..200 {
            (0..5).for_each(|_| lookup.score(&lookup.draft(&short), &tokens("x2")));
            lookup.score(&lookup.draft(&long), &tokens("12345"));
        }
        assert_eq!(lookup.draft(&short).offers().count(), 0);
        let offers = Vec::from_iter(lookup.draft(&long).offers());
        assert!(offers.len() > 5 && offers[0].1 > 0.9, "{offers:?}");
    }
}
