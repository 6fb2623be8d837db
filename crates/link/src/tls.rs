//! TLS between the nodes of a cluster, and for those who call on them.

mod by_name;
mod config;
mod identity;
mod public;
mod server_key;
mod two_parts;

pub(crate) use self::config::is_distrust;
pub use self::config::{ANCHOR_NAME, BadCertificate, certificate_in, earliest_date};
pub use self::identity::Identity;
pub use self::public::{Acceptor, Connector, ToAnchors};
pub use self::server_key::SERVER_NAME;
pub use self::two_parts::{cluster_part, with_cluster_part};
