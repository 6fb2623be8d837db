//! The mark by which a recovered ledger records that it belongs to a service of several cells.
//!
//! It is kept in the membership, so it needs no new version of the machine, and every replica that copies the
//! ledger has it before it serves.
//!
//! A ledger that resumes from images with no recovery has no mark. So a replica that knows of the service says so in its
//! reports, and any other that hears this as it starts takes its word for as long as it runs.

use std::collections::BTreeMap;

use openraft::Membership;
use protocol::AnchorId;

use crate::membership::policy::Member;
use crate::rpc::messages::Report;

/// The number of the mark among a member's extensions. It has no contents.
const MARK: u32 = 35;
/// The same among a report's.
pub(crate) const REPORTED: u32 = 36;

/// Whether one of `answers` knows of a service, and holds the same ledger as `own` or none.
pub(super) fn is_reported(own: &Report, answers: &[&Report]) -> bool {
    let is_fellow =
        |it: &&&Report| it.summary.ledger().is_none_or(|its| Some(its) == own.summary.ledger());
    answers.iter().filter(is_fellow).any(|it| it.extensions.0.contains_key(&REPORTED))
}

pub(crate) fn is_marked(members: &Membership<AnchorId, Member>) -> bool {
    members.nodes().any(|(_, member)| member.extensions.0.contains_key(&MARK))
}

pub(crate) fn set(member: &mut Member, is_marked: bool) {
    match is_marked {
        true => member.extensions.0.insert(MARK, Vec::new()),
        false => member.extensions.0.remove(&MARK),
    };
}

/// The same members, all with the mark or all without it.
pub(crate) fn with_mark(
    members: &Membership<AnchorId, Member>,
    is_marked: bool,
) -> Membership<AnchorId, Member> {
    let mut nodes = BTreeMap::from_iter(members.nodes().map(|(id, it)| (*id, it.clone())));
    nodes.values_mut().for_each(|member| set(member, is_marked));
    Membership::new(members.get_joint_config().clone(), nodes)
        .expect("the voters and the members are unchanged")
}
