//! Finds the passages of a library's documents that fit a patron's question.
//!
//! A file is [extracted](Extractor) once, when an operator adds it, and only its text is kept. That text is
//! plain, but for two marks: a line that begins with `#` is a heading, and a form feed ends a page. A gateway
//! splits each text into the passages of a [`Document`], and searches all of them in an [`Index`].
//!
//! Nothing here does I/O, except that extraction runs in the `sandbox`.

mod extraction;
mod index;
mod passages;

pub use extraction::{ExtractionError, ExtractionService, Extractor, Format};
pub use index::{Document, Index, Query};
pub use passages::{MAX_PASSAGE_BYTES, Passage, title_of};

const PAGE_END: char = '\x0c';
