//! How the ledger remembers that a chat is private.

use super::*;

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
        assert_eq!(cluster.open(&later).unwrap().privacy, Privacy::Private);
    }
    cluster.finish(1);
    assert_eq!(cluster.act(1, StreamAction::Find).unwrap().privacy, Privacy::Private);
    assert_eq!(cluster.open(&under("Be brief.", opening(3))).unwrap().privacy, Privacy::Open);
}
