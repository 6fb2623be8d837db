//! Real clusters, seen by peers that record everything and by callers at the wrong doors.

mod doors;
mod privacy;
mod site;
mod spy;
