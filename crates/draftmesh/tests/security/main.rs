//! Real clusters, seen by peers that record everything and by callers at the wrong addresses.

mod listeners;
mod privacy;
mod site;
mod spy;
