//! What the stand-in does besides prose: it reasons, writes JSON and calls tools.
//!
//! Its chat template asks for each with a control token, so a plain chat's logits are untouched.

use model::{Scores, Token};

use crate::subwords::{CALL_OPEN, END, THINK_CLOSE, THINK_OPEN, WANTS_CALL, WANTS_JSON};

/// The logit of a token that must be drawn. It is far above any word's.
const CERTAIN: f32 = 30.0;
/// The logit of JSON's syntax. It is far below any word's, so such a token is drawn only where a
/// grammar allows no word.
const SYNTAX: f32 = -24.0;
/// The logit of closing a string, or the reasoning, after a sentence.
const CLOSING: f32 = 8.0;
const QUOTE: Token = Token(b'"' as u32);

/// What the prompt has asked of the reply, and is still to come.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Mode(pub(crate) u32);

impl Mode {
    const REASONING: u32 = 1;
    const JSON: u32 = 2;
    const CALL: u32 = 4;

    /// The mode after `token`, if that token also begins a new passage of prose.
    pub(crate) fn switched_by(self, token: Token) -> Option<Self> {
        Some(Self(match token {
            WANTS_JSON => self.0 | Self::JSON,
            WANTS_CALL => self.0 | Self::JSON | Self::CALL,
            THINK_OPEN => self.0 | Self::REASONING,
            THINK_CLOSE => self.0 & !Self::REASONING,
            CALL_OPEN => self.0 & !Self::CALL | Self::JSON,
            QUOTE if self.0 == Self::JSON => self.0,
            _ => return None,
        }))
    }

    /// Changes the logits of prose to suit the mode.
    pub(crate) fn adjust(self, after_sentence: bool, logits: &mut Scores) {
        if self.0 == 0 {
            return;
        }
        logits.retain(|&(token, _)| token != END);
        if self.0 & Self::REASONING != 0 {
            logits.extend(after_sentence.then_some((THINK_CLOSE, CLOSING)));
        } else if self.0 & Self::CALL != 0 {
            logits.push((CALL_OPEN, CERTAIN));
        } else {
            // Words such as a comma must not outweigh the syntax where no prose is allowed.
            let words = std::mem::take(logits).into_iter();
            logits.extend(words.filter(|(token, _)| token.0 > 0x7f || !is_syntax(token.0 as u8)));
            let is_listed = |byte: &u8| logits.iter().any(|(token, _)| token.0 == u32::from(*byte));
            let bytes: Vec<u8> = (b' '..=b'~').chain([b'\n']).filter(|it| !is_listed(it)).collect();
            let logit = |byte: u8| (Token(byte.into()), syntax_logit(byte, after_sentence));
            logits.extend(bytes.into_iter().map(logit));
            logits.push((END, SYNTAX + 5.0));
        }
    }
}

fn is_syntax(byte: u8) -> bool {
    matches!(byte, b',' | b':' | b'"' | b'0'..=b'9' | b'e' | b'E')
}

/// Closing is likelier than going on, so that a value of any shape soon ends: even an e-mail
/// address, which needs an `@`, or a time, which needs a `Z`.
fn syntax_logit(byte: u8, after_sentence: bool) -> f32 {
    match byte {
        b'"' if after_sentence => CLOSING,
        b'"' | b'@' => SYNTAX + 6.0,
        b'}' | b']' => SYNTAX + 5.0,
        b',' | b'Z' => SYNTAX + 4.0,
        b'0'..=b'9' | b'\n' => SYNTAX + 2.0,
        // A random exponent would overflow a client's floats.
        b'e' | b'E' => 2.0 * SYNTAX,
        _ => SYNTAX,
    }
}
