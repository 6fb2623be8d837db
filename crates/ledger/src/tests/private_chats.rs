//! How the ledger remembers that a chat is private.

use protocol::export::Export;
use protocol::keys::{Grant, KeyLimits, Kind};

use super::*;
use crate::decision::Records;
use crate::lost_chats;
use crate::state::PrivateChats;

/// How many records of private chats fit in a [`small_cluster`].
const RECORDS: u64 = 1024;

fn small_cluster() -> Cluster {
    let room = RECORDS * PrivateChats::record_bytes(crate::VERSION);
    Cluster::with(|cluster| cluster.settings.storage_bytes = 4 * room)
}

fn by(account: AccountId, opening: OpenStream) -> OpenStream {
    OpenStream { account, ..opening }
}

impl Cluster {
    /// Has `account` ask for private chats, several in each round, and counts those that are admitted.
    fn flood(&mut self, account: AccountId, streams: Range<u128>) -> u64 {
        let (short, mut admitted) = (|it: &OpenStream| request_with(it, vec![Token(7)]), 0);
        for round in Vec::from_iter(streams).chunks(8) {
            let requests = round.iter().map(|&it| short(&by(account, private(opening(it)))));
            admitted += self.submit_all(requests) as u64;
            round.iter().for_each(|&stream| drop(self.act(stream, StreamAction::Erase)));
        }
        self.run(SECOND, &[0, 1, 2]);
        admitted
    }
}

fn private(opening: OpenStream) -> OpenStream {
    OpenStream { privacy: Privacy::Private, ..opening }
}

#[test]
fn a_later_turn_is_private_whatever_its_instructions_and_its_gateway_is_told_so() {
    let under = |instructions, mut opening: OpenStream| {
        opening.chat.messages.insert(0, Message::new(Role::System, instructions));
        opening
    };
    let mut cluster = Cluster::new();
    cluster.open(&private(under("Be brief.", opening(0)))).unwrap();
    for later in [under("Be kind.", next_turn(0, 1)), next_turn(0, 2)] {
        assert_eq!(cluster.open(&later).unwrap().privacy.applied(), Privacy::Private);
    }
    cluster.finish(1);
    assert_eq!(cluster.act(1, StreamAction::Find).unwrap().privacy.applied(), Privacy::Private);
    assert_eq!(
        cluster.open(&under("Be brief.", opening(3))).unwrap().privacy.applied(),
        Privacy::Open
    );
}

/// A chat that the assistant opened, up to its question of this `number`. Number 0 asks for the greeting.
fn greeted(number: usize, stream: u128) -> OpenStream {
    let mut opening = opening(stream);
    let exchanges = [Role::Assistant, Role::User].into_iter().cycle().take(2 * number);
    let roles = std::iter::once(Role::System).chain(exchanges);
    opening.chat.messages = roles.map(|role| Message::new(role, "Hello.")).collect();
    opening
}

/// The level at which a turn runs, once its anchor has done what it does before it logs a request.
fn level_when_submitted(cluster: &mut Cluster, opening: &OpenStream) -> Privacy {
    let mut request = request(opening);
    cluster.state.settings().allow_for_third_id(&mut request);
    assert_eq!(cluster.submit_all(std::iter::once(request)), 1);
    cluster.act(opening.stream.0, StreamAction::Find).unwrap().privacy.applied()
}

#[test]
fn a_private_greeting_keeps_its_chat_private_whichever_question_first_reaches_the_ledger() {
    for number in 1..=4 {
        let mut cluster = Cluster::new();
        assert_eq!(level_when_submitted(&mut cluster, &greeted(number, 0)), Privacy::Open);
        cluster.open(&private(greeted(0, 1))).unwrap();
        assert_eq!(level_when_submitted(&mut cluster, &greeted(number, 2)), Privacy::Private);
    }
}

#[test]
fn a_chat_with_a_greeting_keeps_the_level_that_an_earlier_release_recorded() {
    for number in 1..=4 {
        let (mut cluster, later) = (Cluster::new(), greeted(number, 1));
        let chat = later.turn_with_third_id().unwrap().former_chat;
        let earlier = StreamRequest { chat, ..request(&private(opening(0))) };
        assert_eq!(cluster.submit_all(std::iter::once(earlier)), 1);
        assert_eq!(level_when_submitted(&mut cluster, &later), Privacy::Private);
    }
}

#[test]
fn a_flood_of_private_chats_is_refused_and_makes_no_chat_open() {
    let [here, there] = [2, 4].map(AccountId::of_address);
    let (key, patrons) = (AccountId(1), AccountId::PATRONS);
    for (victim, greedy) in
        [(here, there), (here, key), (key, there), (key, key), (patrons, patrons)]
    {
        let mut cluster = small_cluster();
        cluster.open(&by(victim, private(opening(0)))).unwrap();
        cluster.run(SECOND, &[0, 1, 2]);
        let admitted = cluster.flood(greedy, 100..1300);

        let later = cluster.open(&by(victim, next_turn(0, 1))).unwrap();
        assert_eq!(later.privacy.applied(), Privacy::Private);
        assert!((RECORDS * 3 / 4..RECORDS).contains(&admitted), "{admitted}");
        let refused = cluster.open(&by(greedy, private(opening(2))));
        assert!(matches!(refused, Err(Refusal::Full { .. })));
        assert!(cluster.open(&by(greedy, opening(3))).is_ok(), "an open chat needs no record");
        assert!(cluster.open(&by(greedy, next_turn(100, 4))).is_ok(), "this one has its record");
        assert_eq!(cluster.open(&by(victim, private(opening(5)))).is_ok(), victim != greedy);
    }
}

#[test]
fn a_key_whose_chats_are_all_private_needs_no_records_and_is_never_refused_for_them() {
    let limits = KeyLimits { privacy: Privacy::Private, ..KeyLimits::default() };
    let (mut cluster, key) = (small_cluster(), Grant::new("loans", Kind::ApiKey, limits, "secret"));
    cluster.apply(Command::Import(Export::of([key.clone()])));
    assert_eq!(cluster.flood(key.caller().into(), 0..1200), 1200);
}

#[test]
fn the_record_of_a_private_chat_names_no_address_and_stays_with_its_first_account() {
    let [first, second] = [0x1234_5678, 0x8765_4321].map(AccountId::of_address);
    let mut cluster = Cluster::new();
    cluster.open(&by(first, private(opening(0)))).unwrap();
    cluster.open(&by(second, next_turn(0, 1))).unwrap();
    let charged = cluster.state.records(Records::PrivateChats).1.largest(|_| true);
    assert_eq!(charged, Some(AccountId::of_address(0x78)));
}

/// The privacy that a turn gets if an anchor of this release submits it.
fn level(cluster: &mut Cluster, opening: &OpenStream) -> Privacy {
    let mut request = request(opening);
    lost_chats::allow_for(&cluster.state, &mut request);
    assert_eq!(cluster.submit_all(std::iter::once(request)), 1);
    cluster.act(opening.stream.0, StreamAction::Find).unwrap().privacy.applied()
}

impl Cluster {
    /// Lets some hours go by, in rounds that are as slow as any that count.
    pub(super) fn pass_hours(&mut self, hours: u32) {
        (0..120 * hours).for_each(|_| super::expiry::slow_round(self, 30 * SECOND));
    }

    pub(super) fn has_lost_chats(&self) -> bool {
        self.state.settings().private_chats().get(protocol::holdings::LOST_CHATS).is_some()
    }
}

#[test]
fn a_chat_whose_record_may_be_lost_stays_private_for_as_long_as_it_goes_on() {
    let mut cluster = Cluster::new();
    cluster.apply(lost_chats::note());
    assert_eq!(level(&mut cluster, &opening(0)), Privacy::Open);
    let mut streams = 10..;
    for _ in 0..3 {
        cluster.pass_hours(20);
        for (chat, privacy) in [(1, Privacy::Open), (2, Privacy::Trusted)] {
            let turn = OpenStream { privacy, ..next_turn(chat, streams.next().unwrap()) };
            assert_eq!(level(&mut cluster, &turn), Privacy::Private);
        }
    }
    // Those turns have not prolonged the doubt about other chats.
    assert!(!cluster.has_lost_chats());
    assert_eq!(level(&mut cluster, &next_turn(0, 3)), Privacy::Open);
    cluster.pass_hours(25);
    assert_eq!(level(&mut cluster, &next_turn(1, 4)), Privacy::Open);
}

#[test]
fn a_note_of_lost_records_that_was_stored_at_version_20_holds_until_the_record_takes_its_place() {
    let (mut cluster, note) = (Cluster::new(), lost_chats::NOTE_IN_VERSION_20);
    cluster.state.set_version(20);
    cluster.apply(Command::Act(note, StreamAction::Erase, AccountId::default(), None));
    cluster.state.set_version(crate::VERSION);
    assert_eq!(level(&mut cluster, &next_turn(0, 1)), Privacy::Private);

    cluster.apply(lost_chats::renewal(&cluster.state).unwrap());
    assert!(lost_chats::renewal(&cluster.state).is_none());
    cluster.pass_hours(2);
    assert!(cluster.state.streams().tombstones().get(note).is_none());
    assert_eq!(level(&mut cluster, &opening(2)), Privacy::Open);
    assert_eq!(level(&mut cluster, &next_turn(2, 3)), Privacy::Private);
}

#[test]
fn a_stream_keeps_the_services_level_for_any_owner_and_leaves_no_record_of_it() {
    let set_level = |cluster: &mut Cluster, level| {
        let choice = protocol::AccessChoice { privacy: Some(level), weights: None };
        cluster.apply(Command::SetAnchorAccess(AnchorId(2), choice.into(), Default::default()));
    };
    let levels = [Privacy::Open, Privacy::Trusted, Privacy::Private];
    for (service, chat) in levels.into_iter().flat_map(|it| levels.map(|chat| (it, chat))) {
        let mut cluster = Cluster::new();
        set_level(&mut cluster, service);
        let told = cluster.open(&OpenStream { privacy: chat, ..opening(1) }).unwrap().privacy;
        assert_eq!((told.applied(), told.of_chat()), (service.max(chat), chat));
        set_level(&mut cluster, Privacy::Open);
        assert_eq!(super::checksums::taken(&cluster).unwrap().privacy, told.applied());
        assert_eq!(cluster.open(&next_turn(1, 2)).unwrap().privacy.applied(), chat);
    }
}
