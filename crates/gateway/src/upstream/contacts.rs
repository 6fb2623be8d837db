//! How a gateway first reaches a cluster.

use protocol::cluster::MembershipId;
use protocol::{Address, ClusterId};
use secrets::Folder;

/// What a gateway knows of a cluster before it has heard from it. The fields are as in
/// [`Settings`](crate::Settings).
#[derive(Default)]
pub(crate) struct Contacts {
    pub(crate) anchors: Vec<Address>,
    pub(crate) anchor_list: Option<Folder>,
    pub(crate) other_addresses: Vec<Address>,
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) last_membership: Option<MembershipId>,
}
