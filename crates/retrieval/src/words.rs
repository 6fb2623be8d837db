//! The words by which a passage is found.

use std::sync::LazyLock;

use bm25::{Embedder, EmbedderBuilder};
use regex::Regex;

/// BM25's mean length of a passage, in words that count. It is fixed, so that one document can be added without
/// weighing the others again.
const USUAL_WORDS: f32 = 50.0;

/// The number of each word that `text` has, and its weight there.
pub(crate) fn weigh(text: &str) -> Box<[(u32, f32)]> {
    static WORDS: LazyLock<Embedder> =
        LazyLock::new(|| EmbedderBuilder::with_avgdl(USUAL_WORDS).build());
    let words = WORDS.embed(&with_other_spellings(text));
    let mut words = Vec::from_iter(words.iter().map(|it| (it.index, it.value)));
    // A word is listed each time that the text has it, always with the weight of all those times.
    words.sort_unstable_by_key(|&(word, _)| word);
    words.dedup();
    words.into()
}

/// Adds "ascenseur" for "l'ascenseur", and "WiFi" for "Wi-Fi". Thai, Lao, Burmese and Khmer have no spaces
/// between words, so each three letters in a row count as one.
fn with_other_spellings(text: &str) -> String {
    static SPELLINGS: LazyLock<Regex> = LazyLock::new(|| {
        let unspaced = r"[\p{Thai}\p{Lao}\p{Myanmar}\p{Khmer}]+";
        Regex::new(&format!(r"{unspaced}|\p{{Latin}}+['’-]\p{{Latin}}{{2,}}")).expect("it is valid")
    });
    let mut all = text.to_owned();
    for found in SPELLINGS.find_iter(text).map(|it| it.as_str()) {
        if let Some((_, word)) = found.split_once(['\'', '’']) {
            // The endings of "we're" and "you'll" are not words.
            all.extend([" ", word].into_iter().filter(|_| word.len() > 2));
        } else if found.contains('-') {
            all.extend([" ", &found.replace('-', "")]);
        } else {
            for letters in Vec::from_iter(found.chars().map(u32::from)).windows(3) {
                all += &format!(" {:x}{:x}{:x}", letters[0], letters[1], letters[2]);
            }
        }
    }
    all
}
