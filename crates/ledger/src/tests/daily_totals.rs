//! The daily totals: what is counted, on which day, and what copies and a lack of room do to them.

use protocol::JoinTokenId;
use protocol::terminals::Supply;
use protocol::usage::{
    BatchId, Day, Lines, Sheet, SheetId, Sheets, Subject, Tally, Today, in_parts,
};

use super::*;

impl Cluster {
    /// Applies each kind of command that concerns the totals.
    pub(super) fn log_some_usage(&mut self) {
        self.set_date(20_270_108);
        self.refuse(BatchId { sender: 1, number: 1 }, 0..2);
        let tally = Tally { chats_read: 1, terminal_tokens: 9, ..Tally::default() };
        let mut supply = Supply::default();
        supply.branches.insert(JoinTokenId(1), tally);
        self.apply(Command::NoteSupply(BatchId { sender: 2, number: 1 }, supply));
        self.keep(vec![Sheet::new(
            SheetId { day: Day(20_261_231), ledger: 7 },
            3,
            &refusals(0..1),
        )]);
    }

    fn set_date(&mut self, day: u32) {
        self.apply(Command::SetDate(Today { day: Day(day), time_zone: "UTC".into() }));
    }

    fn refuse(&mut self, batch: BatchId, keys: Range<u64>) {
        self.apply(Command::AddUsage(batch, refusals(keys)));
    }

    fn keep(&mut self, sheets: Vec<Sheet>) {
        in_parts(sheets).for_each(|part| drop(self.apply(Command::KeepUsage(part))));
    }

    fn chat(&mut self, stream: u128) {
        self.open(&opening(stream)).unwrap();
        self.finish(stream);
    }

    fn sheets(&self) -> Vec<Sheet> {
        read(&[self])
    }

    /// A ledger that has been recovered from this one's state.
    fn recovered_as(&self, generation: u64) -> Self {
        let mut recovered = Self { state: self.state.clone(), ..Self::new() };
        recovered.apply(Command::Join(Join { generation, ..join(0) }));
        recovered
    }
}

/// One refusal for each of `keys`.
fn refusals(keys: Range<u64>) -> Lines {
    let refusal = Tally { refusals: 1, ..Tally::default() };
    keys.map(|key| ("", Subject::Key(AccountId(key << 50)), refusal)).collect()
}

/// Reads all the sheets of several ledgers, as a gateway does.
fn read(clusters: &[&Cluster]) -> Vec<Sheet> {
    let (mut all, mut next) = (Vec::new(), Some(SheetId::default()));
    while let Some(from) = next {
        let answers = clusters.iter().map(|it| it.state.daily_totals().read(from, Day::LAST));
        let part = Sheets::merge(answers.collect());
        all.extend(part.sheets);
        next = part.next;
    }
    all
}

fn total(sheets: &[Sheet]) -> Tally {
    let mut total = Tally::default();
    sheets.iter().for_each(|sheet| sheet.lines().iter().for_each(|(.., tally)| total += tally));
    total
}

fn chats_and_tokens(cluster: &Cluster) -> (u64, usize, u64) {
    let Tally { chats, prompt_tokens, reply_tokens, .. } = total(&cluster.sheets());
    (chats, prompt_tokens as usize, reply_tokens)
}

#[test]
fn an_echoed_prompt_is_charged_for_and_recorded_as_a_reply_but_counted_once_as_a_prompt() {
    let (mut cluster, asking) = (Cluster::new(), opening(1));
    cluster.set_date(20_270_108);
    let plain = request(&asking);
    let mut generation = Request::clone(&plain.generation);
    generation.extras.echo = true;
    let (prompt, echoed) =
        (generation.prompt.len() as u32, StreamRequest::new(&asking, generation, 0));
    assert!(echoed.most_bytes >= plain.most_bytes + 4 * u64::from(prompt));
    cluster.submit(echoed).unwrap();
    cluster.append(append(1, 0, 0..prompt + 2));
    assert_eq!(cluster.running(1).text_tokens(), u64::from(prompt) + 2);
    cluster.append(ending(Finish::Length, append(1, 0, prompt + 2..prompt + MAX_TOKENS)));
    let Tally { prompt_tokens, reply_tokens, .. } = total(&cluster.sheets());
    assert_eq!([prompt_tokens, reply_tokens], [prompt, MAX_TOKENS].map(u64::from));
}

#[test]
fn a_reply_counts_once_through_a_failover_repeats_and_its_erasure() {
    let mut cluster = Cluster::with(|cluster| cluster.log = Some(Vec::new()));
    cluster.open_many(0, 0..3);
    let stream = (0..3).find(|&stream| cluster.owner(stream) == 1).unwrap();
    cluster.append(append(stream, 0, 0..5));
    cluster.crash(1);
    cluster.append(append(stream, 1, 3..9));
    assert_eq!(chats_and_tokens(&cluster), (0, 0, 0));
    cluster.finish(stream);
    cluster.open(&opening(stream)).unwrap();
    for command in cluster.log.take().unwrap() {
        cluster.apply(command);
    }
    _ = cluster.act(stream, StreamAction::Cancel);
    _ = cluster.act(stream, StreamAction::Erase);
    assert_eq!(chats_and_tokens(&cluster), (1, PROMPT_TOKENS, 10));
}

#[test]
fn several_choices_are_one_chat_and_those_that_are_cut_short_count_the_tokens_that_they_had() {
    let mut cluster = Cluster::new();
    cluster.open(&OpenStream { choices: 3, ..opening(1) }).unwrap();
    cluster.advance(false);
    cluster.finish(1);
    cluster.act(StreamId(1).choice(1).0, StreamAction::Cancel).unwrap();
    _ = cluster.act(1, StreamAction::Erase);
    assert_eq!(chats_and_tokens(&cluster), (1, PROMPT_TOKENS, 4));
}

#[test]
fn a_reply_that_is_superseded_by_another_stream_counts_as_one_chat_with_the_tokens_of_both() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.append(append(1, 0, 0..3));
    assert_eq!(cluster.act(1, StreamAction::Supersede), Err(Refusal::Erased));
    cluster.open(&OpenStream { privacy: Privacy::Private, ..opening(2) }).unwrap();
    cluster.append(append(2, 0, 0..4));
    cluster.finish(2);
    assert_eq!(chats_and_tokens(&cluster), (1, 2 * PROMPT_TOKENS, 3 + 5));
}

#[test]
fn speed_leaves_out_the_wait_for_the_first_token() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    for positions in [0..2, 2..41] {
        cluster.run(2 * SECOND, &[0, 1, 2]);
        cluster.append(append(1, 0, positions));
    }
    cluster.finish(1);
    let Tally { timed_tokens, timed_ms, .. } = total(&cluster.sheets());
    assert_eq!((timed_tokens, timed_ms), (40, 2000));
}

#[test]
fn the_totals_are_the_same_whatever_the_patrons_addresses() {
    let sheets = |addresses: [u64; 2]| {
        let mut cluster = Cluster::new();
        for (stream, address) in (0..).zip(addresses) {
            let (caller, account) = (CallerId::of_patron(address), AccountId::of_address(address));
            cluster.open(&OpenStream { account, ..opening_by(caller, stream) }).unwrap();
            cluster.finish(stream);
        }
        cluster.sheets()
    };
    assert_eq!(sheets([2, 4]), sheets([600, 600]));
    assert_eq!(total(&sheets([2, 4])).chats, 2);
}

#[test]
fn a_batch_counts_once_however_late_it_is_repeated() {
    let mut cluster = Cluster::new();
    for (sender, number) in [(1, 1), (1, 1), (2, 1), (1, 2), (1, 1), (2, 1)] {
        cluster.refuse(BatchId { sender: sender + 10, number }, 0..1);
    }
    (0..2).for_each(|_| cluster.log_some_usage());
    let Tally { refusals, terminal_tokens, .. } = total(&cluster.sheets());
    assert_eq!((refusals, terminal_tokens), (3 + 3, 9));
}

#[test]
fn a_clock_that_is_years_out_erases_nothing() {
    let mut cluster = Cluster::new();
    for (stream, day) in (0..).zip([20_270_108, 20_990_101, 19_700_101, 20_270_108, 20_270_109]) {
        cluster.set_date(day);
        cluster.chat(stream);
    }
    cluster.set_date(20_270_108);
    let days = cluster.sheets().into_iter().map(|it| (it.id.day.0, total(&[it]).chats));
    let expected = [(19_700_101, 1), (20_270_108, 2), (20_270_109, 1), (20_990_101, 1)];
    assert_eq!(Vec::from_iter(days), expected);
}

#[test]
fn no_copying_between_ledgers_counts_a_chat_twice_or_loses_one() {
    let mut original = Cluster::new();
    original.chat(1);
    let (backup, mut recovered) = (original.sheets(), original.recovered_as(7));
    original.chat(2);
    recovered.chat(3);
    assert_eq!(total(&read(&[&original, &recovered])).chats, 3);
    for copies in [original.sheets(), backup, recovered.sheets(), original.sheets()] {
        recovered.keep(copies.clone());
        original.keep(copies);
    }
    assert_eq!(original.sheets(), recovered.sheets());
    original.chat(4);
    assert_eq!(total(&read(&[&recovered, &original])).chats, 4);
}

#[test]
fn ledgers_whose_answers_end_at_different_days_are_read_whole() {
    let mut clusters = [1, 2].map(|generation| Cluster::new().recovered_as(generation));
    for day in 1..=100 {
        for (cluster, keys) in clusters.iter_mut().zip([300, 700]) {
            cluster.set_date(day);
            cluster.refuse(BatchId { sender: 1, number: day.into() }, 0..keys);
        }
    }
    let [one, other] = &mut clusters;
    one.keep(other.sheets().into_iter().step_by(3).collect());
    assert!(one.state.daily_totals().read(SheetId::default(), Day::LAST).next.is_some());
    assert_eq!(total(&read(&[one, other])).refusals, 100 * 1000);
}

#[test]
fn too_many_keys_cost_detail_and_never_a_total() {
    let (mut cluster, keys) = (Cluster::new(), Lines::MAX as u64 + 100);
    for day in 1..=1000 {
        cluster.set_date(day);
        cluster.refuse(BatchId { sender: 1, number: day.into() }, 0..keys);
    }
    assert!(protocol::encoded_len(&cluster.state) < 16 << 20);
    let sheets = cluster.sheets();
    assert_eq!((sheets.len(), total(&sheets).refusals), (1000, 1000 * keys));
    let lines = |day: usize| sheets[day].lines().iter().count();
    assert_eq!((lines(0), lines(1000 - 731)), (1, Lines::MAX + 1));
}

/// An image of `ledger` that is started again. An operator may have accepted its loss.
fn rolled_back(ledger: &Cluster, accepts_loss: bool) -> Cluster {
    let mut image = Cluster { state: ledger.state.clone(), ..Cluster::new() };
    image.apply(Command::BeginTimeline { boot_id: 1, accepts_loss });
    image
}

/// Counts `lost` and `later` refusals in the two copies, and returns the total once the image has a backup of the other.
fn after_restore(mut original: Cluster, mut image: Cluster, lost: u64, later: u64) -> u64 {
    (0..lost).for_each(|number| original.refuse(BatchId { sender: 2, number }, 0..1));
    (0..later).for_each(|number| image.refuse(BatchId { sender: 3, number }, 0..1));
    (0..2).for_each(|_| image.keep(original.sheets()));
    total(&image.sheets()).refusals
}

#[test]
fn a_backup_adds_what_a_rollback_lost_to_what_was_counted_since() {
    for (shared, lost, later) in (0..27).map(|it| (it / 9, it / 3 % 3, it % 3)) {
        for is_accepted in [false, true] {
            let mut original = Cluster::new();
            original.refuse(BatchId { sender: 1, number: 0 }, 0..shared);
            let image = rolled_back(&original, is_accepted);
            assert_eq!(after_restore(original, image, lost, later), shared + lost + later);
        }
    }
}

/// A ledger that has counted one refusal after each of 100 restarts in a day.
fn after_a_crash_loop() -> Cluster {
    let mut cluster = Cluster::new();
    for number in 0..100 {
        cluster.apply(Command::BeginTimeline { boot_id: number, accepts_loss: false });
        cluster.refuse(BatchId { sender: 1, number }, 0..1);
    }
    cluster
}

#[test]
fn a_crash_loop_takes_few_sheets_and_spoils_neither_an_accepted_rollback_nor_the_next_day() {
    for is_accepted in [false, true] {
        let mut original = after_a_crash_loop();
        assert!(original.sheets().len() <= 33);
        let mut image = rolled_back(&original, is_accepted);
        if !is_accepted {
            [&mut original, &mut image].into_iter().for_each(|it| it.set_date(20_270_109));
        }
        assert_eq!(after_restore(original, image, 2, 1), 103);
    }
}
