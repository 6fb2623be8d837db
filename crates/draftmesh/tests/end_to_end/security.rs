//! Tests of real clusters, with peers that record everything that they are sent, and callers that
//! try the wrong listeners.

mod listeners;
mod privacy;
mod site;
mod spy;
