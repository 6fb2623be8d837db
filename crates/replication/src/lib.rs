//! A state machine kept alike on every anchor, by openraft over redb.
