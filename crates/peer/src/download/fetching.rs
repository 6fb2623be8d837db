//! Gets one of some files into the cache, over as many connections to anchors as that takes.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use link::Network;
use protocol::Address;
use protocol::download::ModelFile;
use protocol::pieces::{Digest, Purpose, REPLY_TAG, Reply, Request};
use tokio::time::sleep;

use super::neighbours::Failures;
use super::part::{LockedPart, Part};
use super::session::{self, Outcome};
use super::tally::Tally;
use super::{DownloadError, Downloader, MAX_WRONG_DIGESTS};
use crate::connection::Socket;
use crate::{Availability, Dialer, Disconnect, Refused};

/// How often a peer looks whether another that shares its cache has finished a download.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How often a terminal that serves its neighbours looks whether it has other files.
const FILES_CHECKED_EVERY: Duration = Duration::from_millis(200);
/// How long a terminal waits before it offers again to serve a file, if enough others do.
const OFFER_AGAIN: Duration = Duration::from_secs(60);

/// What comes of asking the anchors for one of some files.
enum Direction {
    Chosen(Box<Socket>, ModelFile, Vec<Digest>),
    Unneeded,
}

impl Downloader {
    /// Returns the file that is now in the cache, or `None` if the anchors need none of `files`.
    pub(super) async fn download(
        &self,
        files: &[ModelFile],
        purpose: Purpose,
    ) -> Result<Option<ModelFile>, DownloadError> {
        let (mut dialer, mut failures, tally) =
            (self.dialer.another(), Failures::default(), Tally::new());
        let (mut unfinished, mut wrong_digests) = (None::<Part>, 0);
        while wrong_digests < MAX_WRONG_DIGESTS {
            if let Some(&file) = files.iter().find(|&&file| self.cache.path(file).exists()) {
                return Ok(Some(file));
            }
            self.cache.make_writable()?;
            let (socket, file, digests) =
                match self.ask_direction(&mut dialer, files, purpose).await? {
                    Direction::Unneeded => return Ok(None),
                    Direction::Chosen(socket, file, digests) => (*socket, file, digests),
                };
            let path = self.cache.path(file);
            let mut part = match unfinished.take().filter(|it| it.file == file) {
                Some(part) => part,
                None => {
                    let Some(locked) = LockedPart::open(path.clone())? else {
                        drop(socket);
                        sleep(LOOK_EVERY).await;
                        continue;
                    };
                    tracing::info!("fetching a draft model of {} bytes", file.bytes);
                    if let Some(folder) = &self.sharing.folder {
                        folder.note_use(file).await;
                    }
                    Part::resume(file, digests, locked, tally).await?
                }
            };
            match session::fetch(socket, &self.sharing, &path, &mut part, &mut failures).await {
                Ok(Outcome::Unneeded) => return Ok(None),
                Ok(outcome @ (Outcome::Broken | Outcome::Damaged)) => {
                    wrong_digests += u32::from(outcome == Outcome::Damaged);
                    unfinished = Some(part);
                    dialer.stagger();
                }
                written => {
                    part.locked.finish(written.map(drop))?;
                    part.tally.log();
                }
            }
        }
        Err(DownloadError::Damaged)
    }

    /// Offers the models that this peer uses to its neighbours while the machine is free, if the operator has
    /// asked for that.
    pub(crate) async fn serve_neighbours(
        &self,
        availability: &Availability,
    ) -> Result<Infallible, Refused> {
        let Some(serving) = &self.sharing.serving else { return std::future::pending().await };
        loop {
            availability.until_free().await;
            serving.set_paused(false).await;
            let files = self.cache.in_use();
            let until_changed = async {
                while self.cache.in_use() == files {
                    sleep(FILES_CHECKED_EVERY).await;
                }
            };
            let serving_all =
                async { join_all(files.iter().map(|&file| self.serve(file))).await.pop() };
            tokio::select! {
                () = availability.until_busy() => {}
                () = until_changed => continue,
                Some(refused) = serving_all => return refused,
            }
            serving.set_paused(true).await;
        }
    }

    async fn serve(&self, file: ModelFile) -> Result<Infallible, Refused> {
        let (mut dialer, path) = (self.dialer.another(), self.cache.path(file));
        loop {
            let outcome = match self.ask_direction(&mut dialer, &[file], Purpose::Serve).await? {
                Direction::Chosen(socket, ..) => {
                    session::serve(*socket, &self.sharing, &path, file.pieces()).await
                }
                _ => Outcome::Unneeded,
            };
            if outcome == Outcome::Unneeded {
                sleep(OFFER_AGAIN.mul_f64(rand::random_range(0.5..1.0))).await;
            }
            dialer.stagger();
        }
    }

    /// Asks the anchor that directs this terminal's branch. If that cannot be reached, or has none of `files`, any
    /// other will do.
    async fn ask_direction(
        &self,
        dialer: &mut Dialer,
        files: &[ModelFile],
        purpose: Purpose,
    ) -> Result<Direction, Refused> {
        let folder = self.sharing.folder.as_ref().filter(|_| purpose != Purpose::Serve);
        let mut request = Request {
            files: files.iter().map(|file| file.digest).collect(),
            in_folder: if let Some(folder) = folder {
                folder.find(files).await
            } else {
                Vec::new()
            },
            purpose,
            shares: self.sharing.folder.is_some() || self.sharing.serving.is_some(),
            home: self.home.borrow().clone(),
            may_be_referred: true,
        };
        dialer.try_first(request.home.clone().or_else(|| self.source.next_anchor()));
        loop {
            let (socket, response) = dialer.dial(|to, at| self.request(to, at, &request)).await?;
            match response {
                Some(Reply::Unneeded) => return Ok(Direction::Unneeded),
                Some(Reply::Chosen { file, digests }) if files.contains(&file) => {
                    return Ok(Direction::Chosen(socket.into(), file, digests));
                }
                Some(Reply::Referred(home)) if request.may_be_referred => {
                    self.home.send_replace(Some(home.clone()));
                    dialer.try_first(Some(home));
                    request.may_be_referred = false;
                }
                _ => {
                    self.home.send_replace(None);
                    request.home = None;
                    // The service's choice has this terminal's model, but it too may lack the file.
                    dialer.try_first(self.source.next_anchor().filter(|_| rand::random()));
                    dialer.stagger();
                }
            }
        }
    }

    async fn request(
        &self,
        network: Arc<dyn Network>,
        anchor: Address,
        request: &Request,
    ) -> Result<(Socket, Option<Reply>), Disconnect> {
        let (socket, answer) = self.exchange(network, anchor, &protocol::encode(request)).await?;
        let response = match protocol::decode(&answer) {
            Ok((REPLY_TAG, reply)) => Some(reply),
            // An anchor that has none of the files answers with its catalog.
            _ => super::catalog_in(&answer).map(|_| None)?,
        };
        Ok((socket, response))
    }
}
