//! Reads a checkpoint's small files, with errors that name them.

use std::io::ErrorKind;
use std::path::Path;

use serde::de::DeserializeOwned;

use crate::Error;

pub(super) struct Folder<'a>(pub(super) &'a Path);

impl Folder<'_> {
    pub(super) fn text(&self, name: &str) -> Result<Option<String>, Error> {
        let path = self.0.join(name);
        match text_file::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            other => other.map(Some).map_err(Error::at(&path)),
        }
    }

    pub(super) fn json<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        let parse =
            |text: String| serde_json::from_str(&text).map_err(|it| Error::damaged(name, it));
        self.text(name)?.map(parse).transpose()
    }

    pub(super) fn required<T: DeserializeOwned>(&self, name: &str) -> Result<T, Error> {
        self.json(name)?.ok_or_else(|| Error::NoFile(name.into()))
    }
}
