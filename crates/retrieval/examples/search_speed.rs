//! Times the search at the limit of 4 MiB of text, which it takes from the files that are named.
//!
//! ```sh
//! cargo run --release -p draftmesh-retrieval --example search_speed -- docs/*.md journal/*.md journal/bugs/*.md
//! ```
//!
//! The questions are the texts' own words, so many passages match each. The embeddings are made up, and have the
//! length of all-MiniLM-L6-v2's.

use std::sync::Arc;
use std::time::Instant;

use draftmesh_retrieval::{Document, Index, Query};

const BYTES: usize = 4 << 20;
const DIMENSIONS: usize = 384;
const QUESTIONS: usize = 500;

fn vector(seed: usize) -> Vec<f32> {
    (0..DIMENSIONS).map(|at| ((seed * at) as f32).sin() + 0.5).collect()
}

fn main() -> std::io::Result<()> {
    let texts = std::env::args().skip(1).map(text_file::read).collect::<Result<Vec<_>, _>>()?;
    let (began, mut bytes) = (Instant::now(), 0);
    let within_limit = texts.iter().cycle().take_while(|text| {
        bytes += text.len();
        bytes <= BYTES
    });
    let index =
        Index::new(within_limit.map(|text| Arc::new(Document::new("a.md", text))).collect());
    let passages = Vec::from_iter(index.documents().iter().flat_map(|it| it.passages()));
    println!("{} passages, indexed in {:.2?}", passages.len(), began.elapsed());
    for document in index.documents() {
        document.set_vectors((0..document.passages().len()).map(vector).collect());
    }
    for (words, has_vector) in [(10, false), (10, true), (1000, true)] {
        let question = |number: usize| {
            let later = passages.iter().cycle().skip(number * passages.len() / QUESTIONS);
            Vec::from_iter(later.flat_map(|it| it.text.split(' ')).take(words)).join(" ")
        };
        let time = |number| {
            let query = Query::new(&question(number), &question(number + 7));
            let query = Query { vector: has_vector.then(|| vector(number)), ..query };
            let began = Instant::now();
            std::hint::black_box(index.search(&query));
            began.elapsed()
        };
        let mut times = Vec::from_iter((0..QUESTIONS).map(time));
        times.sort();
        let (median, p99) = (times[QUESTIONS / 2], times[QUESTIONS * 99 / 100]);
        println!("{words} words, embeddings {has_vector}: median {median:.1?}, p99 {p99:.1?}");
    }
    Ok(())
}
