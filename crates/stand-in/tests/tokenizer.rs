//! The stand-in's tokenizer.

use draftmesh_stand_in::Weights;
use model::{Message, Role, Token};
use proptest::prelude::*;

/// Written apart from the corpus, and on other subjects.
const UNSEEN_ENGLISH: &str = "The ferry left the harbor shortly after dawn, and by the time we \
    reached open water the fog had lifted. My brother, who had never been on a boat before, stood \
    at the rail and counted the gulls. We were going to see our aunt, who kept bees on the island \
    and sold honey to tourists. She met us at the dock in a truck that was older than either of \
    us. I have been thinking about replacing the boiler before winter, but the plumber says the \
    pipes under the floor are the real problem. Could you explain the difference between a fixed \
    and a variable mortgage? Prices rose again last quarter, and analysts believe that the central \
    bank will respond by tightening its policy. The visiting side scored twice in the second half, \
    although their goalkeeper had been injured just before the break. Melt the butter in a wide \
    pan, add the onions, and stir them gently until they are soft and golden.";

fn chat(content: &str) -> Vec<Token> {
    let message = Message::new(Role::User, content);
    Weights::built_in().tokenizer().encode_chat(&[message])
}

/// Without the template's control tokens.
fn encode(text: &str) -> Vec<Token> {
    let tokens = chat(text);
    tokens[1..tokens.len() - 2].to_vec()
}

fn decode(tokens: &[Token]) -> Vec<u8> {
    let tokenizer = Weights::built_in().tokenizer();
    tokens.iter().flat_map(|&token| tokenizer.bytes(token)).copied().collect()
}

proptest! {
    #[test]
    fn any_text_round_trips_without_a_control_token(
        text in prop_oneof!["(?s).{0,200}", "[a-e \n\t\0'.é📚]{0,200}", "(<\\|end\\|>|the| ){0,40}"],
    ) {
        let tokens = encode(&text);
        prop_assert_eq!(decode(&tokens), text.as_bytes());
        prop_assert!(tokens.iter().all(|&token| !decode(&[token]).is_empty()));
    }

    #[test]
    fn any_corpus_gives_a_tokenizer_that_round_trips(
        corpus in "([abé.]{1,40}( |\n|\n\n)){20,40}",
        text in "[abcé. \n]{0,100}",
    ) {
        let tokenizer = Weights::from_corpus(&corpus).unwrap().tokenizer();
        let tokens = tokenizer.encode_chat(&[Message::new(Role::User, text.clone())]);
        let bytes: Vec<u8> = tokens.iter().flat_map(|&token| tokenizer.bytes(token)).copied().collect();
        prop_assert_eq!(bytes, text.as_bytes());
    }
}

#[test]
fn english_that_it_never_saw_takes_three_characters_a_token_or_better() {
    let characters_a_token = UNSEEN_ENGLISH.len() as f64 / encode(UNSEEN_ENGLISH).len() as f64;
    println!("{characters_a_token:.2} characters a token");
    assert!(characters_a_token >= 3.0);
}

#[test]
fn a_megabyte_without_a_space_round_trips() {
    let text = "thelibrarians".repeat(80_000);
    assert!(decode(&encode(&text)) == text.as_bytes());
}

#[test]
fn a_rare_character_is_split_over_tokens() {
    assert!(encode("📚").len() > 1);
}

#[test]
fn each_role_opens_its_message_differently() {
    let tokenizer = Weights::built_in().tokenizer();
    let [system, user, assistant] = [Role::System, Role::User, Role::Assistant]
        .map(|role| tokenizer.encode_chat(&[Message::new(role, "Hello")]));
    assert!(system != user && user != assistant && assistant != system);
}

#[test]
fn prose_is_fresh_for_each_seed_and_as_long_as_was_asked() {
    let weights = Weights::built_in();
    assert_eq!(weights.prose(1, 50), weights.prose(1, 50));
    assert_ne!(weights.prose(1, 50), weights.prose(2, 50));
    for tokens in [0, 16, 200, 3000] {
        assert!(encode(&weights.prose(3, tokens)).len().abs_diff(tokens) <= 2);
    }
}
