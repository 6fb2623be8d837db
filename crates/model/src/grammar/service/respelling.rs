//! Compiling a grammar so that it writes its [`ties`] as their schemas do.

use std::collections::BTreeSet;
use std::panic::AssertUnwindSafe;

use anyhow::{Context, Result, ensure};
use llguidance::api::{GrammarInit, TopLevelGrammar};
use llguidance::derivre::raw::DerivCache;
use llguidance::derivre::{ExprRef, RegexAst};
use llguidance::earley::lexerspec::{LexemeSpec, LexerSpec};
use llguidance::panic_utils::catch_unwind;
use llguidance::{ParserFactory, TokenParser};

use crate::grammar::ties;

pub(super) fn create_parser(factory: &ParserFactory, source: &str) -> Result<TokenParser> {
    let grammar = TopLevelGrammar::from_lark(source.into());
    let replacements = ties::replacements(source);
    if replacements.is_empty() {
        return factory.create_parser(grammar);
    }
    catch_unwind(AssertUnwindSafe(|| {
        let (rules, mut lexer) = GrammarInit::Serialized(grammar)
            .to_internal(Some(factory.tok_env().clone()), factory.limits().clone())?;
        respell(&mut lexer, &replacements)?;
        factory.create_parser_from_init_default(GrammarInit::Internal(rules, lexer))
    }))
}

/// Where a lexeme matches the first text of a pair and not the second, has it match only the second.
fn respell(lexer: &mut LexerSpec, replacements: &BTreeSet<(String, String)>) -> Result<()> {
    let (mut expressions, mut cache) = (lexer.regex_builder.exprset().clone(), DerivCache::new());
    for index in 0..lexer.lexemes.len() {
        let Some(old) = expression(&lexer.lexemes[index]) else { continue };
        let mut matches = |text: &str| {
            let rest = text.bytes().try_fold(old, |rest, byte| {
                Some(cache.derivative(&mut expressions, rest, byte))
                    .filter(|it| *it != ExprRef::NO_MATCH)
            });
            rest.is_some_and(|rest| expressions.is_nullable(rest))
        };
        let (removed, added): (Vec<_>, Vec<_>) = replacements
            .iter()
            .filter(|(from, to)| matches(from) && !matches(to))
            .map(|(from, to)| (RegexAst::Literal(from.clone()), RegexAst::Literal(to.clone())))
            .unzip();
        if !added.is_empty() {
            let others = RegexAst::Not(Box::new(RegexAst::Or(removed)));
            let kept = RegexAst::And(vec![RegexAst::ExprRef(old), others]);
            replace(lexer, index, RegexAst::Or(vec![kept, RegexAst::Or(added)]))?;
        }
    }
    Ok(())
}

/// llguidance tells a lexeme's expression only in its description. Its version is pinned.
fn expression(lexeme: &LexemeSpec) -> Option<ExprRef> {
    let description = lexeme.to_string(512, None);
    let (_, number) = description.split_once(" (ExprRef ")?;
    number.strip_suffix(')')?.parse().ok().map(ExprRef::new)
}

/// Rules know a lexeme by its index, and llguidance can only append one.
fn replace(lexer: &mut LexerSpec, index: usize, expression: RegexAst) -> Result<()> {
    let later = lexer.lexemes.split_off(index + 1);
    let old = lexer.lexemes.pop().context("there is no such lexeme")?;
    let class = std::mem::replace(&mut lexer.current_class, old.class());
    let new = lexer.add_greedy_lexeme(String::new(), expression, false, None, old.max_tokens())?;
    ensure!(new.as_usize() == index, "a listed number cannot be written as the schema spells it");
    lexer.current_class = class;
    lexer.lexemes.extend(later);
    Ok(())
}
