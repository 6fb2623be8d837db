//! Reads a history from its files. An hour at the peak records 40 million events, which are too
//! many to hold in memory, so they stay on disk until someone asks for their chat.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::Path;

use anyhow::{Context, Result, bail};
use serde_json::Value;

use super::{Attempt, Chat, History, Record, Setup};

/// The files of one run, such as the clients' record and a list of faults.
pub struct HistoryFiles {
    /// The whole run, with only an [outline](Chat::outline) of each chat.
    pub outline: History,
    files: Vec<File>,
    /// Where each chat's records are: in which file, and at what offset.
    places: BTreeMap<u64, Vec<(usize, u64)>>,
}

impl HistoryFiles {
    /// Reads the files through once.
    pub fn open(paths: &[impl AsRef<Path>]) -> Result<Self> {
        let (mut files, mut places) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut records, mut setup) = (Vec::new(), None);
        for path in paths.iter().map(AsRef::as_ref) {
            let file =
                File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
            let mut offset = 0;
            for (line, number) in BufReader::new(&file).split(b'\n').zip(1..) {
                let line = line?;
                let mut record = serde_json::from_slice(&line)
                    .with_context(|| format!("{}:{number}", path.display()))?;
                match &mut record {
                    Record::Setup(read) => setup = Some(*read),
                    Record::Chat(chat) => {
                        places.entry(chat.number).or_default().push((files.len(), offset));
                        *chat = chat.outline(setup.as_ref());
                    }
                    Record::Fault(_) | Record::Observation(_) => {}
                }
                records.push(record);
                offset += line.len() as u64 + 1;
            }
            files.push(file);
        }
        let outline = History::of(records).context("no file begins with the setup of a run")?;
        Ok(Self { outline, files, places })
    }

    /// Reads in full the chats that these are the outlines of.
    pub fn read_chats(&self, outlines: &[Chat]) -> Result<Vec<Chat>> {
        let read_chat = |outline: &Chat| {
            let places = &self.places[&outline.number];
            let mut chat = self.read_at(places[0])?;
            for &place in &places[1..] {
                chat.attempts.extend(self.read_at(place)?.attempts);
            }
            Ok(chat)
        };
        outlines.iter().map(read_chat).collect()
    }

    fn read_at(&self, (file, offset): (usize, u64)) -> Result<Chat> {
        let (mut file, mut line) = (BufReader::new(&self.files[file]), String::new());
        file.seek(SeekFrom::Start(offset))?;
        file.read_line(&mut line)?;
        match serde_json::from_str(&line) {
            Ok(Record::Chat(chat)) => Ok(chat),
            _ => bail!("the history changed while it was being read"),
        }
    }
}

impl Chat {
    /// The chat without its bulk, as the rules need it when they compare one chat with others. Each
    /// attempt keeps only its earliest event. That is done only if the run is known to be of the
    /// stand-in. A real model's limits depend on other chats' prompts and speeds, and its runs are small.
    pub fn outline(&self, setup: Option<&Setup>) -> Self {
        if setup.is_none_or(|setup| setup.prefill_tokens_per_s.is_some()) {
            return self.clone();
        }
        let outline = |attempt: &Attempt| {
            let earliest = attempt.events.iter().min_by_key(|event| event.at);
            Attempt {
                events: earliest.into_iter().cloned().collect(),
                whole: None,
                ..attempt.clone()
            }
        };
        Self {
            key: None,
            body: Value::Null,
            attempts: self.attempts.iter().map(outline).collect(),
            erasures: self.erasures.clone(),
            ..*self
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::history::{Event, Load};

    #[test]
    fn a_chat_is_read_back_whole_from_its_records_in_any_files() {
        let chat = |number, events: u64| {
            let event = |id| Event { id, at: id, text: "é".into(), ..Event::default() };
            let attempt =
                Attempt { events: (1..=events).map(event).collect(), ..Attempt::default() };
            Record::Chat(Chat {
                number,
                body: "asked".into(),
                attempts: vec![attempt],
                ..Chat::default()
            })
        };
        let setup = Setup {
            seed: 0,
            load: Load::Peak,
            anchors: 3,
            cells: 0,
            retention: 0,
            prefill_tokens_per_s: None,
            tpot_ms: None,
        };
        let records = [Record::Setup(setup), chat(7, 3), chat(5, 2), chat(7, 4), chat(5, 5)];
        let files = [&records[..3], &records[3..]].map(|records| {
            let mut file = tempfile::NamedTempFile::new().unwrap();
            records.iter().for_each(|it| file.write_all(it.to_line().as_bytes()).unwrap());
            file
        });
        let files = HistoryFiles::open(&files).unwrap();
        assert!(files.outline.chats.iter().all(|chat| chat.events().count() == 2));
        let read = files.read_chats(&files.outline.chats).unwrap();
        assert_eq!(
            format!("{read:?}"),
            format!("{:?}", History::of(records.into()).unwrap().chats)
        );
    }
}
