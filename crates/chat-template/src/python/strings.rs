//! The methods of Python's strings that minijinja lacks, or answers in another way.

use minijinja::value::Tuple;
use minijinja::{Error, ErrorKind, Value};

use super::arguments::{self, bind, integer, is_on};

/// The result of the method `name`, or `None` if it is left to minijinja.
pub(super) fn method(text: &str, name: &str, given: &[Value]) -> Result<Option<Value>, Error> {
    Ok(Some(match name {
        "strip" | "lstrip" | "rstrip" => strip(text, name, given)?.into(),
        "split" | "rsplit" => split(text, name == "rsplit", given)?,
        "partition" | "rpartition" => partition(text, name == "rpartition", given)?,
        "find" | "rfind" | "index" | "rindex" | "count" | "startswith" | "endswith" => {
            search(text, name, given)?
        }
        "removeprefix" | "removesuffix" => {
            let [end] = bind(given, ["end"])?;
            let end = arguments::text(&end)?;
            let rest = if name == "removeprefix" {
                text.strip_prefix(end)
            } else {
                text.strip_suffix(end)
            };
            rest.unwrap_or(text).into()
        }
        "splitlines" => {
            let [keeps_ends] = bind(given, ["keepends"])?;
            lines(text, is_on(keeps_ends)).into_iter().map(Value::from).collect()
        }
        "ljust" | "rjust" | "center" | "zfill" => pad(text, name, given)?.into(),
        "expandtabs" => {
            let [size] = bind(given, ["tabsize"])?;
            expand_tabs(text, integer(size)?.unwrap_or(8).max(0) as usize).into()
        }
        "title" => title(text).into(),
        "istitle" => (text.chars().any(is_cased) && title(text) == text).into(),
        "casefold" => map(&text.to_uppercase(), |it| it.to_lowercase().collect()).into(),
        "swapcase" => map(text, |it| match it.is_uppercase() {
            true => it.to_lowercase().collect(),
            false => it.to_uppercase().collect(),
        })
        .into(),
        "isspace" => (!text.is_empty() && text.chars().all(is_space)).into(),
        "isdecimal" => matches(r"^\d+$", text).into(),
        "isdigit" => matches(r"^[\d²³¹⁰⁴-⁹₀-₉①-⑨]+$", text).into(),
        "isidentifier" => matches(r"^[_\p{XID_Start}]\p{XID_Continue}*$", text).into(),
        "isprintable" => (!matches(r"[\p{C}\p{Z}--[ ]]", text)).into(),
        _ => return Ok(None),
    }))
}

fn matches(pattern: &str, text: &str) -> bool {
    regex::Regex::new(pattern).expect("it is valid").is_match(text)
}

/// Python counts the four ASCII separators as white space, and Unicode does not.
fn is_space(character: char) -> bool {
    character.is_whitespace() || ('\x1c'..='\x1f').contains(&character)
}

fn is_cased(character: char) -> bool {
    character.is_lowercase() || character.is_uppercase()
}

fn map(text: &str, change: impl FnMut(char) -> String) -> String {
    text.chars().map(change).collect()
}

fn title(text: &str) -> String {
    let mut is_in_word = false;
    map(text, |it| match std::mem::replace(&mut is_in_word, is_cased(it)) {
        true => it.to_lowercase().collect(),
        false => it.to_uppercase().collect(),
    })
}

/// `name` is `strip`, `lstrip` or `rstrip`.
pub(super) fn strip<'a>(text: &'a str, name: &str, given: &[Value]) -> Result<&'a str, Error> {
    let [listed] = bind(given, ["chars"])?;
    let listed = listed.is_some().then(|| arguments::text(&listed)).transpose()?;
    let goes = |it| listed.map_or(is_space(it), |listed| listed.contains(it));
    Ok(match name {
        "lstrip" => text.trim_start_matches(goes),
        "rstrip" => text.trim_end_matches(goes),
        _ => text.trim_matches(goes),
    })
}

fn separator(argument: &Option<Value>) -> Result<&str, Error> {
    match arguments::text(argument)? {
        "" => Err(Error::new(ErrorKind::InvalidOperation, "empty separator")),
        separator => Ok(separator),
    }
}

fn split(text: &str, is_from_end: bool, given: &[Value]) -> Result<Value, Error> {
    let [at, most] = bind(given, ["sep", "maxsplit"])?;
    let most_cuts = integer(most)?.and_then(|it| usize::try_from(it).ok()).unwrap_or(text.len());
    let mut parts: Vec<&str> = match (&at, is_from_end) {
        (Some(_), false) => text.splitn(most_cuts + 1, separator(&at)?).collect(),
        (Some(_), true) => text.rsplitn(most_cuts + 1, separator(&at)?).collect(),
        (None, _) => words(text, is_from_end, most_cuts),
    };
    if is_from_end {
        parts.reverse();
    }
    Ok(parts.into_iter().map(Value::from).collect())
}

/// The words in the order in which they are cut off, and then the rest of the text if there is any.
fn words(mut rest: &str, is_from_end: bool, most_cuts: usize) -> Vec<&str> {
    let mut words = Vec::new();
    loop {
        let cut;
        if is_from_end {
            rest = rest.trim_end_matches(is_space);
            cut = rest.rsplit_once(is_space).map(|(rest, word)| (word, rest));
        } else {
            rest = rest.trim_start_matches(is_space);
            cut = rest.split_once(is_space);
        }
        let Some((word, beyond)) = cut.filter(|_| words.len() < most_cuts) else { break };
        words.push(word);
        rest = beyond;
    }
    words.extend(Some(rest).filter(|rest| !rest.is_empty()));
    words
}

fn partition(text: &str, is_from_end: bool, given: &[Value]) -> Result<Value, Error> {
    let [at] = bind(given, ["sep"])?;
    let at = separator(&at)?;
    let parts = match if is_from_end { text.rsplit_once(at) } else { text.split_once(at) } {
        Some((before, after)) => [before, at, after],
        None if is_from_end => ["", "", text],
        None => [text, "", ""],
    };
    Ok(Tuple::new(parts.map(Value::from).into()).into())
}

/// The methods that look for a text between two positions, which count characters.
fn search(text: &str, name: &str, given: &[Value]) -> Result<Value, Error> {
    let [wanted, start, end] = bind(given, ["sub", "start", "end"])?;
    let length = text.chars().count() as i64;
    let position = |index: i64| if index < 0 { (index + length).max(0) } else { index } as usize;
    let (start, end) =
        (integer(start)?.map_or(0, position), position(integer(end)?.unwrap_or(length)));
    let offset = |index| text.char_indices().nth(index).map_or(text.len(), |(offset, _)| offset);
    let part = (start <= end.min(length as usize)).then(|| &text[offset(start)..offset(end)]);
    if let "startswith" | "endswith" = name {
        let options = match wanted {
            Some(options) if options.as_str().is_none() => options.try_iter()?.map(Some).collect(),
            one => vec![one],
        };
        let options = options.iter().map(arguments::text).collect::<Result<Vec<_>, _>>()?;
        let has = |part: &str, it| {
            if name == "endswith" { part.ends_with(it) } else { part.starts_with(it) }
        };
        return Ok(part.is_some_and(|part| options.into_iter().any(|it| has(part, it))).into());
    }
    let wanted = arguments::text(&wanted)?;
    if name == "count" {
        return Ok(part.map_or(0, |part| part.matches(wanted).count()).into());
    }
    let found = part.and_then(|part| {
        let offset = if name.starts_with('r') { part.rfind(wanted) } else { part.find(wanted) };
        Some(start + part[..offset?].chars().count())
    });
    match found {
        Some(index) => Ok(index.into()),
        None if name.ends_with("find") => Ok((-1).into()),
        None => Err(Error::new(ErrorKind::InvalidOperation, "substring not found")),
    }
}

pub(super) fn lines(mut text: &str, keeps_ends: bool) -> Vec<&str> {
    let is_break =
        |it| matches!(it, '\n'..='\r' | '\x1c'..='\x1e' | '\u{85}' | '\u{2028}' | '\u{2029}');
    let mut lines = Vec::new();
    while !text.is_empty() {
        let (end, ending) = text.match_indices(is_break).next().unwrap_or((text.len(), ""));
        let next = end + if text[end..].starts_with("\r\n") { 2 } else { ending.len() };
        lines.push(&text[..if keeps_ends { next } else { end }]);
        text = &text[next..];
    }
    lines
}

/// `name` is `ljust`, `rjust`, `center` or `zfill`.
pub(super) fn pad(text: &str, name: &str, given: &[Value]) -> Result<String, Error> {
    let [width, fill] = bind(given, ["width", "fillchar"])?;
    let width = integer(width)?.ok_or(ErrorKind::MissingArgument)?.max(0) as usize;
    let fill = if fill.is_some() { arguments::text(&fill)? } else { " " };
    let missing = width.saturating_sub(text.chars().count());
    let before = match name {
        "ljust" => 0,
        "rjust" => missing,
        "center" => missing / 2 + (missing & width & 1),
        _ => {
            let (sign, digits) = text.split_at(text.starts_with(['+', '-']).into());
            return Ok([sign, &"0".repeat(missing), digits].concat());
        }
    };
    Ok([&fill.repeat(before), text, &fill.repeat(missing - before)].concat())
}

fn expand_tabs(text: &str, size: usize) -> String {
    let mut column = 0_usize;
    map(text, |it| {
        if it != '\t' {
            column = if matches!(it, '\n' | '\r') { 0 } else { column + 1 };
            return it.into();
        }
        let spaces = column.checked_rem(size).map_or(0, |used| size - used);
        column += spaces;
        " ".repeat(spaces)
    })
}
