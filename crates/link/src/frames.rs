//! Messages over a connection: each is a length and that many bytes. An empty frame is a
//! keep-alive.
//!
//! Now and then a link sends a frame of padding that fills a whole packet, as the IS-IS routing
//! protocol does. On a path that drops only large packets the link then fails promptly. Otherwise
//! it would seem to work until the next long message.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::long_messages::without_stalling;
use crate::round_trips::RoundTrips;
use crate::{Delays, Error, Io, LongMessages, Purpose};

/// The longest message that every link carries.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// The longest between holders of an anchor's certificate, from link version 17. A founding or a backup needs
/// all the keys at once, and this has room for three million with the longest names.
const MAX_TRUSTED_BYTES: usize = 1 << 30;

const KEEP_ALIVE: Duration = Duration::from_millis(100);
const PAD_EVERY: Duration = Duration::from_millis(250);
/// The same after [`Sender::pad_seldom`], once the link is this old.
const PAD_SELDOM_EVERY: Duration = Duration::from_secs(4);
/// The contents of a frame of padding: more than fits in one Ethernet frame.
pub(crate) const PADDING: [u8; 2048] = [0; _];
/// The bit in a frame's length that marks it as padding.
const IS_PADDING: u32 = 1 << 31;
/// How long a link that no one wants any more may take to send what it was given.
const LINGER: Duration = Duration::from_secs(1);
const QUEUED_MESSAGES: usize = 16;
const HEADER_BYTES: usize = size_of::<u32>();
const READ_BYTES: usize = 16 << 10;

/// A connection whose other end is of the same cluster.
pub struct Link {
    version: u8,
    max_bytes: usize,
    carries_all_keys: bool,
    long_messages: LongMessages,
    reader: ReadHalf<Box<dyn Io>>,
    silence_timeout: Duration,
    delays: Delays,
    round_trips: Arc<RoundTrips>,
    pads_seldom: Arc<AtomicBool>,
    queue: mpsc::Sender<Vec<u8>>,
    unwanted: CancellationToken,
    wanted: Arc<DropGuard>,
}

impl Link {
    pub(crate) fn new(io: Box<dyn Io>, purpose: Purpose, version: u8, delays: Delays) -> Self {
        let silence_timeout = match purpose {
            // Short, because clients' replies stay paused for as long as their gateway waits for a
            // silent anchor.
            Purpose::Gateway => Duration::from_millis(400),
            // Raft notices a silent leader by itself. But a leader that restarts at once may lead
            // again, and the others' proposals are lost until they give up their old links to it.
            Purpose::Replication => Duration::from_millis(500),
            Purpose::Operator
            | Purpose::Maintenance
            | Purpose::Keys
            | Purpose::KvTransfer
            | Purpose::Cell
            | Purpose::Leases
            | Purpose::Directory => Duration::from_secs(1),
        };
        let (reader, writer) = tokio::io::split(io);
        let (queue, queued) = mpsc::channel(QUEUED_MESSAGES);
        let unwanted = CancellationToken::new();
        let round_trips = Arc::new(RoundTrips::new());
        let pads_seldom = Arc::<AtomicBool>::default();
        let writing = write_frames(writer, queued, round_trips.clone(), pads_seldom.clone());
        tokio::spawn(write_while_wanted(writing, unwanted.clone()));
        let is_trusted = purpose != Purpose::Gateway && version >= 17;
        Self {
            version,
            max_bytes: if is_trusted { MAX_TRUSTED_BYTES } else { MAX_MESSAGE_BYTES },
            carries_all_keys: matches!(purpose, Purpose::Keys | Purpose::Cell),
            long_messages: LongMessages::default(),
            reader,
            silence_timeout,
            delays,
            round_trips,
            pads_seldom,
            queue,
            wanted: Arc::new(unwanted.clone().drop_guard()),
            unwanted,
        }
    }

    /// The newest version that both ends speak.
    pub fn version(&self) -> u8 {
        self.version
    }

    /// Its round trips, which are measured for as long as it is read.
    pub fn round_trips(&self) -> Arc<RoundTrips> {
        self.round_trips.clone()
    }

    /// Its long messages, for which a timeout must allow.
    pub fn long_messages(&self) -> LongMessages {
        self.long_messages.clone()
    }

    /// Its two directions. Dropping the sender closes the link, after what was sent has left.
    pub fn split<Out: Serialize, In: DeserializeOwned>(self) -> (Sender<Out>, Receiver<In>) {
        let Self { reader, silence_timeout, delays, round_trips, queue, unwanted, wanted, .. } =
            self;
        let sender = Sender {
            max_bytes: self.max_bytes,
            carries_all_keys: self.carries_all_keys,
            long_messages: self.long_messages.clone(),
            queue,
            pads_seldom: self.pads_seldom,
            unwanted: unwanted.clone(),
            _wanted: wanted.clone(),
            message: PhantomData,
        };
        let receiver = Receiver {
            max_bytes: self.max_bytes,
            carries_all_keys: self.carries_all_keys,
            long_messages: self.long_messages,
            reader,
            buffer: BytesMut::new(),
            silence_timeout,
            delays,
            round_trips,
            heard: Instant::now(),
            is_behind: false,
            unwanted,
            _wanted: wanted,
            message: PhantomData,
        };
        (sender, receiver)
    }
}

/// The outward direction of a link.
pub struct Sender<Out> {
    max_bytes: usize,
    carries_all_keys: bool,
    long_messages: LongMessages,
    queue: mpsc::Sender<Vec<u8>>,
    pads_seldom: Arc<AtomicBool>,
    unwanted: CancellationToken,
    _wanted: Arc<DropGuard>,
    message: PhantomData<fn(Out)>,
}

impl<Out: Serialize> Sender<Out> {
    /// Sends less padding, for a node that has dozens of such links. A new link still pads often, so it does
    /// not last on a path that drops large packets.
    pub fn pad_seldom(&self) {
        self.pads_seldom.store(true, Ordering::Relaxed);
    }

    /// Queues a message, and waits while the other end is not reading.
    /// If cancelled, it has sent the whole message or none of it.
    pub async fn send(&mut self, message: &Out) -> Result<(), Error> {
        let bytes = without_stalling(self.carries_all_keys, || protocol::encode(message));
        if bytes.len() > self.max_bytes {
            return Err(Error::TooLong(bytes.len()));
        }
        self.long_messages.note(bytes.len());
        match self.unwanted.run_until_cancelled(self.queue.send(bytes)).await {
            Some(Ok(())) => Ok(()),
            _ => Err(Error::Closed),
        }
    }
}

/// The inward direction of a link.
pub struct Receiver<In> {
    max_bytes: usize,
    carries_all_keys: bool,
    long_messages: LongMessages,
    reader: ReadHalf<Box<dyn Io>>,
    buffer: BytesMut,
    silence_timeout: Duration,
    delays: Delays,
    round_trips: Arc<RoundTrips>,
    heard: Instant,
    /// What is being read may have lain unread, so its lateness says nothing of the network.
    is_behind: bool,
    unwanted: CancellationToken,
    _wanted: Arc<DropGuard>,
    message: PhantomData<fn() -> In>,
}

impl<In: DeserializeOwned> Receiver<In> {
    /// The next message. Fails after about a second of silence at most, and any failure closes the link.
    /// Cancelling this loses nothing.
    pub async fn recv(&mut self) -> Result<In, Error> {
        self.next_message().await.inspect_err(|_| self.unwanted.cancel())
    }

    async fn next_message(&mut self) -> Result<In, Error> {
        loop {
            match self.buffered_frame()? {
                Some(frame) if frame.is_empty() => {}
                Some(frame) => {
                    self.long_messages.clear();
                    return Ok(without_stalling(self.carries_all_keys, || {
                        protocol::decode(&frame)
                    })?);
                }
                None => self.read_more().await?,
            }
        }
    }

    fn buffered_frame(&mut self) -> Result<Option<BytesMut>, Error> {
        let Some(header) = self.buffer.first_chunk() else { return Ok(None) };
        let header = u32::from_be_bytes(*header);
        let length = (header & !IS_PADDING) as usize;
        if length > self.max_bytes {
            return Err(Error::TooLong(length));
        }
        if self.buffer.len() < HEADER_BYTES + length {
            self.long_messages.note(HEADER_BYTES + length - self.buffer.len());
            return Ok(None);
        }
        self.buffer.advance(HEADER_BYTES);
        let frame = self.buffer.split_to(length);
        if header & IS_PADDING == 0 {
            return Ok(Some(frame));
        }
        // Heartbeats and commits follow one another, so the latest can be two round trips old.
        if !self.is_behind
            && let Some(round_trip) = self.round_trips.read(&frame)
        {
            self.delays.observe(2 * round_trip);
        }
        Ok(Some(BytesMut::new()))
    }

    /// Reads more bytes, or fails after too long a silence. Any byte counts as a sign of life, so a
    /// long message on a slow network is not taken for a failure.
    async fn read_more(&mut self) -> Result<(), Error> {
        self.buffer.reserve(READ_BYTES);
        let mut has_waited = false;
        let expiry = async {
            has_waited = true;
            self.delays.expiry(self.silence_timeout, self.heard).await;
        };
        let length = tokio::select! {
            biased;
            length = self.reader.read_buf(&mut self.buffer) => length?,
            () = expiry => return Err(Error::Silent),
        };
        if length == 0 {
            return Err(Error::Closed);
        }
        let silence = std::mem::replace(&mut self.heard, Instant::now()).elapsed();
        self.is_behind = !has_waited && (self.is_behind || silence > KEEP_ALIVE);
        if let Some(lateness) = silence.checked_sub(KEEP_ALIVE).filter(|_| has_waited) {
            self.delays.observe(lateness);
        }
        Ok(())
    }
}

async fn write_while_wanted(writing: impl Future, unwanted: CancellationToken) {
    let lingered = async {
        unwanted.cancelled().await;
        sleep(LINGER).await;
    };
    tokio::select! {
        biased;
        _ = writing => {}
        () = lingered => {}
    }
}

async fn write_frames(
    mut writer: WriteHalf<Box<dyn Io>>,
    mut queued: mpsc::Receiver<Vec<u8>>,
    round_trips: Arc<RoundTrips>,
    pads_seldom: Arc<AtomicBool>,
) -> std::io::Result<()> {
    let (began, mut padded) = (Instant::now(), Instant::now());
    loop {
        let mut messages = Vec::new();
        match timeout(KEEP_ALIVE, queued.recv_many(&mut messages, QUEUED_MESSAGES)).await {
            Ok(0) => return writer.shutdown().await,
            Ok(_) => {}
            Err(_idle) => messages.push(Vec::new()),
        }
        let mut frames = Vec::new();
        for message in messages {
            frames.put_u32(message.len() as u32);
            frames.put_slice(&message);
        }
        let is_seldom = pads_seldom.load(Ordering::Relaxed) && began.elapsed() > PAD_SELDOM_EVERY;
        if padded.elapsed() >= if is_seldom { PAD_SELDOM_EVERY } else { PAD_EVERY } {
            let mut padding = PADDING;
            round_trips.write(&mut padding);
            frames.put_u32(IS_PADDING | padding.len() as u32);
            frames.put_slice(&padding);
            padded = Instant::now();
        }
        writer.write_all(&frames).await?;
        writer.flush().await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ends<T: Serialize + DeserializeOwned>(io: impl Io) -> (Sender<T>, Receiver<T>) {
        Link::new(Box::new(io), Purpose::Gateway, 0, Delays::default()).split()
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_link_stays_open_and_a_long_message_arrives_whole() {
        let (near, far) = tokio::io::duplex(64);
        let ((mut sender, _near), (_far, mut receiver)) = (ends(near), ends::<String>(far));
        assert!(timeout(Duration::from_secs(60), receiver.recv()).await.is_err());
        let message = "long ".repeat(10_000);
        sender.send(&message).await.unwrap();
        drop(sender);
        assert_eq!(receiver.recv().await.unwrap(), message);
        assert!(matches!(receiver.recv().await, Err(Error::Closed)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_pads_seldom_still_pads_often_while_it_is_new() {
        let (near, mut far) = tokio::io::duplex(1 << 20);
        let (sender, _receiver) = ends::<u64>(near);
        sender.pad_seldom();
        for paddings in [10..=16, 0..=1] {
            sleep(PAD_SELDOM_EVERY).await;
            let bytes = far.read(&mut vec![0; 1 << 20]).await.unwrap();
            assert!(paddings.contains(&(bytes / PADDING.len())), "{bytes} bytes");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silence_fails_the_receiver_and_frees_a_blocked_sender() {
        let (near, _paused) = tokio::io::duplex(64);
        let (mut sender, mut receiver) = ends::<u64>(near);
        let sending = async { while sender.send(&u64::MAX).await.is_ok() {} };
        let (received, ()) = tokio::join!(receiver.recv(), sending);
        assert!(matches!(received, Err(Error::Silent)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_was_left_unread_lengthens_no_timeout_at_either_end() {
        let (near, far) = tokio::io::duplex(1 << 20);
        let ((_near, mut lazy), (_far, mut prompt)) = (ends::<u64>(near), ends::<u64>(far));
        let second = Duration::from_secs(1);
        let reading_late = async {
            sleep(2 * second).await;
            timeout(second, lazy.recv()).await
        };
        let waits = tokio::join!(reading_late, timeout(3 * second, prompt.recv()));
        assert!(waits.0.is_err() && waits.1.is_err());
        assert!(lazy.delays.allowance().max(prompt.delays.allowance()) < KEEP_ALIVE / 10);
    }

    #[tokio::test(start_paused = true)]
    async fn an_exchange_gets_the_time_that_its_long_messages_take_and_no_more() {
        let [(near, relay_near), (relay_far, far)] = [(); 2].map(|()| tokio::io::duplex(1 << 16));
        let [(from_near, to_near), (from_far, to_far)] =
            [relay_near, relay_far].map(tokio::io::split);
        // The relay carries 4 Mbit/s each way.
        for (mut from, mut to) in [(from_near, to_far), (from_far, to_near)] {
            tokio::spawn(async move {
                let mut buffer = vec![0; 50_000];
                while let Ok(length @ 1..) = from.read(&mut buffer).await {
                    to.write_all(&buffer[..length]).await.unwrap();
                    sleep(KEEP_ALIVE).await;
                }
            });
        }
        let [near, far] =
            [near, far].map(|io| Link::new(Box::new(io), Purpose::Keys, 17, Delays::default()));
        let long_messages = near.long_messages();
        let (mut answers, mut questions) = far.split::<String, String>();
        tokio::spawn(async move {
            while let Ok(question) = questions.recv().await {
                if !question.is_empty() {
                    answers.send(&question).await.unwrap();
                }
            }
        });
        let (mut sender, mut receiver) = near.split::<String, String>();
        let limit = Duration::from_secs(6);
        let mut ask = async |question: String| {
            sender.send(&question).await.unwrap();
            long_messages.timeout(limit, receiver.recv()).await.map(|it| it.unwrap().len())
        };
        assert_eq!(ask("k".repeat(2 * MAX_MESSAGE_BYTES)).await, Some(2 * MAX_MESSAGE_BYTES));
        let began = Instant::now();
        assert_eq!((ask(String::new()).await, began.elapsed()), (None, limit));
    }

    #[tokio::test]
    async fn a_huge_length_is_refused_before_its_bytes_arrive() {
        let (near, mut far) = tokio::io::duplex(64);
        let (_sender, mut receiver) = ends::<u64>(near);
        far.write_u32(u32::MAX).await.unwrap();
        assert!(matches!(receiver.recv().await, Err(Error::TooLong(_))));
    }
}
