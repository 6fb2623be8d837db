//! What `GET /operator/usage` answers, and `draftmesh usage` prints.

use std::collections::BTreeSet;

use protocol::usage::{Day, Tally};
use serde::{Deserialize, Serialize};

use crate::spreadsheet;

/// The service's use over a range of days.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// How long a time each row covers.
    pub per: Period,
    /// What each row is about, unless it is about the whole service.
    pub by: Option<Grouping>,
    /// The time zones by which days now end. There are several only if cells differ.
    pub time_zones: BTreeSet<String>,
    /// The cells that did not answer. If there are any, the figures may be too low.
    pub missing: Vec<String>,
    /// The cells that were lost and forgotten, each with the days for which its figures may be too low for good.
    #[serde(default)]
    pub forgotten: Vec<String>,
    /// The rows, oldest first. One that would have no use at all is left out.
    pub rows: Vec<Row>,
    /// All the rows together.
    pub total: Figures,
}

/// How long a time a row covers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Period {
    /// A day.
    Day,
    /// A month of the calendar.
    Month,
    /// A year of the calendar.
    Year,
    /// The whole range.
    All,
}

/// What a row is about.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Grouping {
    /// An API key, or all patrons.
    Key,
    /// The terminals that have one join token.
    Branch,
    /// A model.
    Model,
}

/// The use in one period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    /// Such as `2027-03-15`, `2027-03`, `2027` or `all`.
    pub period: String,
    /// The key, branch or model.
    pub name: Option<String>,
    /// Its use.
    #[serde(flatten)]
    pub figures: Figures,
}

/// Some amount of use.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    /// Requests whose replies have ended. One with several choices counts once.
    pub chats: u64,
    /// Tokens in their prompts.
    pub prompt_tokens: u64,
    /// Tokens in their replies.
    pub reply_tokens: u64,
    /// The mean speed of a reply after its first token, if any took long enough to time.
    pub tokens_per_second: Option<f64>,
    /// Tokens in texts that were embedded.
    pub embedding_tokens: u64,
    /// Requests that were answered with 429.
    pub refusals: u64,
    /// Requests that were answered with a 5xx status.
    pub errors: u64,
    /// Times that a terminal was sent a chat.
    pub chats_read: u64,
    /// Terminals' draft tokens that were accepted.
    pub terminal_tokens: u64,
}

impl Report {
    /// The headings, and then the cells of each row. Names are written with `write_name`.
    pub fn table(&self, write_name: fn(&str) -> String) -> impl Iterator<Item = Vec<String>> {
        let figures = self.total.columns(self.by).map(|(heading, _)| heading);
        let headings = ["period"].into_iter().chain(self.by.map(Grouping::name)).chain(figures);
        let rows = self.rows.iter().map(move |row| {
            let figures = row.figures.columns(self.by).map(|(_, figure)| figure);
            let name = row.name.as_deref().map(write_name);
            [row.period.clone()].into_iter().chain(name).chain(figures).collect()
        });
        [headings.map(String::from).collect()].into_iter().chain(rows)
    }

    /// Says which cells are missing, if any are.
    pub fn warning(&self) -> Option<String> {
        let (missing, forgotten) = (self.missing.join(" or "), self.forgotten.join(", "));
        let mut sentences = Vec::new();
        if !missing.is_empty() {
            sentences.push(format!("These totals are incomplete: no answer came from {missing}."));
        }
        if !forgotten.is_empty() {
            sentences
                .push(format!("Some use may have been lost with a forgotten cell: {forgotten}."));
        }
        (!sentences.is_empty()).then(|| sentences.join(" "))
    }

    /// The rows as CSV. Any warning is the last row, so that it stays with the file.
    pub fn to_csv(&self) -> String {
        spreadsheet::csv(self.table(spreadsheet::text).chain(self.warning().map(|it| vec![it])))
    }
}

impl Period {
    pub(super) const ALL: [Self; 4] = [Self::Day, Self::Month, Self::Year, Self::All];

    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Day => "day",
            Self::Month => "month",
            Self::Year => "year",
            Self::All => "all",
        }
    }

    /// The period that `day` is in.
    pub(super) fn of(self, day: Day) -> String {
        let date = day.to_string();
        match self {
            Self::Day => date,
            Self::Month => date[.."YYYY-MM".len()].into(),
            Self::Year => date[.."YYYY".len()].into(),
            Self::All => self.name().into(),
        }
    }
}

impl Grouping {
    pub(super) const ALL: [Self; 3] = [Self::Key, Self::Branch, Self::Model];

    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Key => "key",
            Self::Branch => "branch",
            Self::Model => "model",
        }
    }
}

impl Figures {
    /// The heading and the cell of each figure that such a row can have.
    fn columns(&self, by: Option<Grouping>) -> impl Iterator<Item = (&'static str, String)> {
        let speed = self.tokens_per_second.map(|speed| format!("{speed:.1}"));
        let of_callers = [
            ("chats", self.chats.to_string()),
            ("prompt_tokens", self.prompt_tokens.to_string()),
            ("reply_tokens", self.reply_tokens.to_string()),
            ("tokens_per_second", speed.unwrap_or_default()),
            ("embedding_tokens", self.embedding_tokens.to_string()),
            ("refusals", self.refusals.to_string()),
            ("errors", self.errors.to_string()),
        ];
        let of_terminals = [
            ("chats_read", self.chats_read.to_string()),
            ("terminal_tokens", self.terminal_tokens.to_string()),
        ];
        (of_callers.into_iter().filter(move |_| by != Some(Grouping::Branch)))
            .chain(of_terminals.into_iter().filter(move |_| by != Some(Grouping::Key)))
    }
}

impl From<Tally> for Figures {
    fn from(tally: Tally) -> Self {
        let tenths = (1e4 * tally.timed_tokens as f64 / tally.timed_ms as f64).round();
        Self {
            chats: tally.chats,
            prompt_tokens: tally.prompt_tokens,
            reply_tokens: tally.reply_tokens,
            tokens_per_second: (tally.timed_ms > 0).then_some(tenths / 10.0),
            embedding_tokens: tally.embedding_tokens,
            refusals: tally.refusals,
            errors: tally.errors,
            chats_read: tally.chats_read,
            terminal_tokens: tally.terminal_tokens,
        }
    }
}
