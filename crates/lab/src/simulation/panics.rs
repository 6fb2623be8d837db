//! Records panics, so that the simulation fails on one. A panic in any task would stop a real node.
//!
//! tokio can be told to stop its runtime at a panic, but sometimes aborts the whole process in
//! doing so, and then no one learns the seed.

use std::cell::RefCell;
use std::panic::{set_hook, take_hook};
use std::sync::Once;

thread_local! {
    static FIRST: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// From now on, remembers this thread's first panic.
pub(super) fn watch() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = take_hook();
        set_hook(Box::new(move |panic| {
            FIRST.with_borrow_mut(|first| _ = first.get_or_insert_with(|| panic.to_string()));
            usual(panic);
        }));
    });
    FIRST.take();
}

pub(super) fn first() -> Option<String> {
    FIRST.with_borrow(Clone::clone)
}
