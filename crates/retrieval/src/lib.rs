//! Finds the passages of a library's documents that fit a patron's question.
//!
//! A file is [extracted](Extractor) once, when an operator adds it, and only its text is kept. That text has
//! what a reader of the file sees. Whatever else the file holds is named to the operator, or the file is refused.
//! A gateway splits each text into the passages of a [`Document`], and searches all of them in an [`Index`].
//!
//! Nothing here does I/O, except that extraction runs in the `sandbox`.

mod extraction;
mod index;
mod passages;
mod stored_text;
mod words;

pub use extraction::{Extracted, ExtractionError, ExtractionService, Extractor, Format};
pub use index::{Document, Index, Query};
pub use passages::{MAX_PASSAGE_BYTES, Passage, title_of};
pub use stored_text::{are_same_name, is_outdated, without_end_mark};
