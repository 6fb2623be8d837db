//! Ranks passages by their words, with BM25, and by their embeddings once they all have one.
//!
//! The two rankings are combined by reciprocal rank fusion, which needs no common scale for their scores.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use crate::passages::{self, Passage, title_of};
use crate::{stored_text, words};

/// A word of the question before counts this much, so that "And on Sunday?" finds the opening hours.
const EARLIER_WEIGHT: f32 = 0.3;
/// How much of each end of a long question is searched for. What lies between is usually quoted text.
const END_BYTES: usize = 300;
/// Each ranking puts forward this many passages.
const CANDIDATES: usize = 20;
/// A passage that has less than this share of the best one's score for words is left out of that ranking.
const LEAST_SHARE: f32 = 0.25;
/// A passage whose embedding has a lower cosine than this with the question's is about something else.
const LEAST_COSINE: f32 = 0.25;
/// The constant of the fusion. It is far below the usual 60, since only the first few passages are used, and
/// the best of either ranking should be among them.
const RANK_OFFSET: f32 = 2.0;

/// One document's passages, ready to be searched.
pub struct Document {
    passages: Vec<Passage>,
    words: Vec<Box<[(u32, f32)]>>,
    vectors: OnceLock<Vec<Vec<f32>>>,
    is_outdated: bool,
}

impl Document {
    /// Splits an extracted `text`. The words of its `name` count as words of every passage.
    pub fn new(name: &str, text: &str) -> Self {
        let passages = passages::split(name, text);
        let title = title_of(name);
        let words = passages.iter().map(|it| words::weigh(&format!("{title}\n{}", it.text)));
        let is_outdated = stored_text::is_outdated(text);
        Self { words: words.collect(), passages, vectors: OnceLock::new(), is_outdated }
    }

    /// Whether release 0.4.0 read its file, so that the text may be wrong and the file should be added again.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    /// Its passages, in order.
    pub fn passages(&self) -> &[Passage] {
        &self.passages
    }

    /// Whether its passages have been given their embeddings.
    pub fn has_vectors(&self) -> bool {
        self.vectors.get().is_some()
    }

    /// Gives each passage its embedding. A passage that is given an empty one is found only by its words.
    pub fn set_vectors(&self, vectors: Vec<Vec<f32>>) {
        assert_eq!(vectors.len(), self.passages.len());
        self.vectors.get_or_init(|| vectors.into_iter().map(normalized).collect());
    }
}

/// What to search for.
#[derive(Clone, Debug, Default)]
pub struct Query {
    /// The patron's question.
    pub question: String,
    /// The question before it, which it may refer to.
    pub earlier: String,
    /// The embedding of `question`.
    pub vector: Option<Vec<f32>>,
}

impl Query {
    /// Keeps only the two ends of a long question, which bounds the cost of a search.
    pub fn new(question: &str, earlier: &str) -> Self {
        let ends = |text: &str| match text.len() > 2 * END_BYTES {
            true => {
                let start = &text[..text.floor_char_boundary(END_BYTES)];
                format!("{start}\n{}", &text[text.ceil_char_boundary(text.len() - END_BYTES)..])
            }
            false => text.into(),
        };
        Self { question: ends(question), earlier: ends(earlier), vector: None }
    }
}

/// The numbers of a document and of one of its passages.
type Place = (usize, usize);

/// The passages of several documents.
#[derive(Default)]
pub struct Index {
    documents: Vec<Arc<Document>>,
    /// For each word, the passages that have it, and its weight in each. `bm25`'s own scorer is too slow for
    /// thousands of passages, as journal/documents.md shows.
    postings: BTreeMap<u32, Vec<(u32, u32, f32)>>,
}

impl Index {
    /// An index of `documents`, which it may share with an earlier one.
    pub fn new(documents: Vec<Arc<Document>>) -> Self {
        let mut postings = BTreeMap::<_, Vec<_>>::new();
        for (number, document) in documents.iter().enumerate() {
            for (passage, words) in document.words.iter().enumerate() {
                for &(word, weight) in words {
                    postings.entry(word).or_default().push((number as u32, passage as u32, weight));
                }
            }
        }
        postings.values_mut().for_each(Vec::shrink_to_fit);
        Self { documents, postings }
    }

    /// As they were given.
    pub fn documents(&self) -> &[Arc<Document>] {
        &self.documents
    }

    /// Whether a query's vector would be used. If only some documents had theirs, those would rank too high.
    pub fn has_vectors(&self) -> bool {
        self.documents.iter().all(|it| it.has_vectors())
    }

    /// The passages that fit `query`, from the best down. The same query always gets the same ones.
    pub fn search(&self, query: &Query) -> Vec<&Passage> {
        let vector = query.vector.clone().filter(|_| self.has_vectors());
        let by_vectors = vector.map(|it| self.by_vector(&normalized(it))).unwrap_or_default();
        let mut fused = BTreeMap::<Place, f32>::new();
        for ranking in [self.by_words(query), by_vectors] {
            for (rank, (place, _)) in ranking.into_iter().enumerate() {
                *fused.entry(place).or_default() += 1.0 / (RANK_OFFSET + rank as f32);
            }
        }
        let passage =
            |((document, passage), _): (Place, _)| &self.documents[document].passages[passage];
        best(fused).into_iter().map(passage).collect()
    }

    fn by_words(&self, query: &Query) -> Vec<(Place, f32)> {
        let mut weights = BTreeMap::new();
        for (text, weight) in [(&query.earlier, EARLIER_WEIGHT), (&query.question, 1.0)] {
            weights.extend(words::weigh(text).iter().map(|&(word, _)| (word, weight)));
        }
        let mut scores = Vec::from_iter(self.documents.iter().map(|it| vec![0.0; it.words.len()]));
        let passages = scores.iter().map(Vec::len).sum::<usize>() as f32;
        for (word, weight) in weights {
            let found = self.postings.get(&word).map_or(&[][..], Vec::as_slice);
            let inverse_frequency = ((passages + 1.0) / (found.len() as f32 + 0.5)).ln();
            for &(document, passage, value) in found {
                scores[document as usize][passage as usize] += weight * inverse_frequency * value;
            }
        }
        let least = LEAST_SHARE * scores.iter().flatten().copied().fold(0.0, f32::max);
        best(placed(scores).filter(|&(_, score)| score > least))
    }

    fn by_vector(&self, vector: &[f32]) -> Vec<(Place, f32)> {
        let cosine = |other: &Vec<f32>| other.iter().zip(vector).map(|(a, b)| a * b).sum();
        let vectors = self.documents.iter().filter_map(|it| it.vectors.get());
        let cosines = vectors.map(|it| it.iter().map(cosine).collect()).collect();
        best(placed(cosines).filter(|&(_, cosine)| cosine >= LEAST_COSINE))
    }
}

fn placed(scores: Vec<Vec<f32>>) -> impl Iterator<Item = (Place, f32)> {
    scores.into_iter().enumerate().flat_map(|(document, scores)| {
        scores.into_iter().enumerate().map(move |(passage, score)| ((document, passage), score))
    })
}

fn best(scores: impl IntoIterator<Item = (Place, f32)>) -> Vec<(Place, f32)> {
    let mut scores = Vec::from_iter(scores);
    scores.sort_unstable_by(|one, other| other.1.total_cmp(&one.1).then(one.0.cmp(&other.0)));
    scores.truncate(CANDIDATES);
    scores
}

fn normalized(mut vector: Vec<f32>) -> Vec<f32> {
    let length = vector.iter().map(|it| it * it).sum::<f32>().sqrt().max(f32::MIN_POSITIVE);
    vector.iter_mut().for_each(|it| *it /= length);
    vector
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOURS: &str =
        "# Hours\nWe close at 4 pm on Saturdays.\n# Parking\nIt is free on Sundays.";
    const LOANS: &str = "# Books\nA book is lent for 21 days.\n# Films\nA film is lent for 7 days.";

    fn index() -> Index {
        let documents = [("visiting.md", HOURS), ("loans.md", LOANS)];
        Index::new(documents.map(|(name, text)| Arc::new(Document::new(name, text))).into())
    }

    fn headings(index: &Index, query: &Query) -> Vec<String> {
        index.search(query).iter().map(|it| it.text.lines().next().unwrap().into()).collect()
    }

    #[test]
    fn a_question_finds_the_passage_with_its_words_in_any_form_and_none_if_none_has_them() {
        let found = |question| headings(&index(), &Query::new(question, ""));
        assert_eq!(found("When are you CLOSING on Saturday?"), ["Hours"]);
        assert_eq!(found("How many days can I keep films?")[0], "Films");
        assert_eq!(found("What is the capital of Peru?"), [""; 0]);
    }

    #[test]
    fn a_word_is_found_after_an_elision_without_its_hyphen_and_in_thai() {
        let text =
            "# Lift\nL’ascenseur est au fond.\n# Net\nWi-Fi is free.\n# Shut\nห้องสมุดปิดวันอาทิตย์";
        let index = Index::new(vec![Arc::new(Document::new("a.md", text))]);
        for (question, heading) in
            [("un ascenseur ?", "Lift"), ("wifi?", "Net"), ("วันอาทิตย์เปิดไหม", "Shut")]
        {
            assert_eq!(headings(&index, &Query::new(question, "")), [heading]);
        }
    }

    #[test]
    fn the_question_before_decides_between_passages_that_fit_a_follow_up_equally() {
        let found = |earlier| headings(&index(), &Query::new("For how many days?", earlier));
        assert_eq!(found("Do you have films?")[0], "Films");
        assert_eq!(found("Do you have books?")[0], "Books");
    }

    #[test]
    fn a_question_after_a_long_quotation_is_still_searched_for() {
        let question = format!("{} Is parking free?", "señor ".repeat(50_000));
        assert_eq!(headings(&index(), &Query::new(&question, "")), ["Parking"]);
    }

    #[test]
    fn embeddings_find_a_passage_with_other_words_once_every_document_has_them() {
        let (index, vector) = (index(), Some(vec![0.0, 3.0, 0.0]));
        let query = Query { vector, ..Query::new("Where do I leave my car?", "") };
        index.documents()[0].set_vectors(vec![vec![1.0, 0.0, 0.0], vec![0.01, 0.1, 0.0]]);
        assert_eq!(headings(&index, &query), [""; 0]);
        index.documents()[1].set_vectors(vec![vec![0.0, 0.1, 1.0]; 2]);
        assert_eq!(headings(&index, &query), ["Parking"]);
    }
}
