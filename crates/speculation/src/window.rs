//! Windows. A draft model that reads only the start and the end of a long text is ready much sooner, and
//! is a little less accurate.

use protocol::drafting::WINDOW_HEAD;
use serde::{Deserialize, Serialize};

use crate::peers::constants::windows::WINDOWS;

/// How much of a text a draft model prefills: its first few tokens, and this many at its end.
/// `None` means the whole text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Window(pub(crate) Option<u32>);

impl Window {
    pub(crate) const WHOLE: Self = Self(None);
    pub(crate) const NARROWEST: Self = Self(Some(WINDOWS[0].0));

    /// The windows to choose from for a draft model that has `unread` tokens to prefill: those that
    /// would save some of that, narrowest first, and then the whole text.
    pub(crate) fn choices(unread: usize) -> impl Iterator<Item = Self> {
        let windows = WINDOWS.iter().map(|&(tokens, _)| Self(Some(tokens)));
        windows.filter(move |window| window.tokens(unread) < unread).chain([Self::WHOLE])
    }

    /// How many tokens a draft model must prefill with this window, if it would have `unread` with
    /// none.
    pub(crate) fn tokens(self, unread: usize) -> usize {
        self.0.map_or(unread, |tokens| WINDOW_HEAD + tokens as usize)
    }

    /// Its place among the windows, narrowest first. `None` for the whole text.
    pub(crate) fn index(self) -> Option<usize> {
        WINDOWS.iter().position(|&(tokens, _)| Some(tokens) == self.0)
    }

    /// The share of its accuracy that a draft model keeps with this window, at best.
    pub(crate) fn accuracy_kept(self) -> f32 {
        self.index().map_or(1.0, |index| WINDOWS[index].1)
    }
}
