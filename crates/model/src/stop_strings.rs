//! Finding the first stop string in an answer, as its text arrives.

use serde::Serialize;

use crate::TokenText;

/// Holds back the end of an answer for as long as that may begin a stop string.
#[derive(Clone, Serialize)]
pub(crate) struct StopStrings {
    strings: Vec<String>,
    held: String,
    /// The stop strings that have begun. No two have matched equally much of one string.
    begun: Vec<Match>,
    /// Which string ended the answer.
    found: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Match {
    /// The index of the stop string, and how many of its bytes have come.
    string: usize,
    matched: usize,
    /// Where it began in the held text.
    start: usize,
}

impl StopStrings {
    /// Empty ones are ignored.
    pub(crate) fn new(strings: &[String]) -> Self {
        let strings = strings.iter().filter(|string| !string.is_empty()).cloned().collect();
        Self { strings, held: String::new(), begun: Vec::new(), found: None }
    }

    pub(crate) fn strings(&self) -> &[String] {
        &self.strings
    }

    pub(crate) fn held(&self) -> &str {
        &self.held
    }

    pub(crate) fn found(&self) -> Option<&str> {
        self.found.map(|index| &*self.strings[index])
    }

    /// Takes more of the answer, and returns what is now certain to come before any stop string.
    pub(crate) fn push(&mut self, text: &str) -> String {
        self.push_with(text, Vec::new())
    }

    /// The same for a control token, which matches by its text, or by the whole of one of its spellings.
    pub(crate) fn push_token(&mut self, token: TokenText) -> String {
        let spelt = token.spellings().flat_map(|spelling| self.extended_by(spelling)).collect();
        self.push_with(&String::from_utf8_lossy(token.shown), spelt)
    }

    /// The answer is over: returns what was held back.
    pub(crate) fn finish(&mut self) -> String {
        self.begun.clear();
        std::mem::take(&mut self.held)
    }

    /// `spelt` has the matches that take all of `text` for a token's spelling.
    fn push_with(&mut self, text: &str, spelt: Vec<Match>) -> String {
        for character in text.chars() {
            if self.found.is_none() {
                self.begun = self.extended_by(character.encode_utf8(&mut [0; 4])).collect();
                self.held.push(character);
                self.cut_at_whole_match();
            }
        }
        if self.found.is_none() && !spelt.is_empty() {
            self.begun.extend(spelt);
            self.begun.sort_unstable();
            self.begun.dedup_by_key(|it| (it.string, it.matched));
            self.cut_at_whole_match();
        }
        let certain = self.begun.iter().map(|it| it.start).min().unwrap_or(self.held.len());
        self.begun.iter_mut().for_each(|it| it.start -= certain);
        self.held.drain(..certain).collect()
    }

    /// The matches that go on with `next`, or begin with it.
    fn extended_by(&self, next: &str) -> impl Iterator<Item = Match> {
        let start = self.held.len();
        let fresh = (0..self.strings.len()).map(move |string| Match { string, matched: 0, start });
        let goes_on = move |it: &Match| self.strings[it.string][it.matched..].starts_with(next);
        let extended = move |it: Match| Match { matched: it.matched + next.len(), ..it };
        self.begun.iter().copied().chain(fresh).filter(goes_on).map(extended)
    }

    /// If some stop strings are whole, ends the answer before the longest.
    fn cut_at_whole_match(&mut self) {
        let whole = self.begun.iter().filter(|it| it.matched == self.strings[it.string].len());
        if let Some(&Match { string, start, .. }) = whole.max_by_key(|it| it.matched) {
            self.held.truncate(start);
            self.begun.clear();
            self.found = Some(string);
        }
    }
}
