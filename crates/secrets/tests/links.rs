//! Who gets a link, and whom a peer believes, over real sockets.

use std::sync::Arc;

use draftmesh_secrets::{Certificates, Folder, KeyLimits, Kind, Role, authority_in};
use link::{Error, Identity, Links, Network, Purpose, Tcp, ToAnchors};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

fn links(authority: &str, node: &str) -> Links {
    Links::new(Arc::new(Tcp), Identity::new(authority, node).unwrap())
}

#[tokio::test]
async fn only_the_clusters_nodes_get_a_link_and_only_its_anchors_replicate() {
    let (ours, theirs) = (Certificates::new(&[]).unwrap(), Certificates::new(&[]).unwrap());
    let anchor = links(&ours.authority, &ours.anchor);
    let mut incoming = anchor.listen(&"127.0.0.1:0".into()).await.unwrap();
    let address = incoming.address().unwrap();
    let taken = tokio::spawn(async move { [incoming.next().await, incoming.next().await] });
    let _mute = Tcp.connect(&address).await.unwrap();

    // A stranger may well have our authority's certificate, since it is in every join token.
    let stranger = links(&ours.authority, &theirs.anchor);
    assert!(stranger.dial(&address, Purpose::Gateway).await.is_err());
    let peer = ToAnchors::new(Arc::new(Tcp), link::certificate_in(&ours.authority).unwrap());
    let peer = Links::new(Arc::new(peer.unwrap()), Identity::unchecked());
    assert!(peer.dial(&address, Purpose::Gateway).await.is_err());
    let plain = Links::new(Arc::new(Tcp), Identity::unchecked());
    assert!(plain.dial(&address, Purpose::Gateway).await.is_err());
    let gateway = links(&ours.authority, &ours.gateway);
    assert!(gateway.dial(&address, Purpose::Replication).await.is_err());

    let _first = gateway.dial(&address, Purpose::Gateway).await.unwrap();
    let second = anchor.dial(&address, Purpose::Replication).await.unwrap();
    let (mut sender, _receiver) = second.split::<u32, u32>();
    sender.send(&7).await.unwrap();
    let [(Purpose::Gateway, _), (Purpose::Replication, second)] = taken.await.unwrap() else {
        panic!("someone else got a link");
    };
    assert_eq!(second.split::<u32, u32>().1.recv().await.unwrap(), 7);
}

#[tokio::test]
async fn a_gateway_will_not_dial_an_impostor() {
    let (ours, theirs) = (Certificates::new(&[]).unwrap(), Certificates::new(&[]).unwrap());
    for impostor in [&theirs.anchor, &ours.gateway] {
        let incoming = links(&ours.authority, impostor).listen(&"127.0.0.1:0".into()).await;
        let mut incoming = incoming.unwrap();
        let address = incoming.address().unwrap();
        tokio::spawn(async move { incoming.next().await });
        let dialled = links(&ours.authority, &ours.gateway).dial(&address, Purpose::Gateway).await;
        assert!(matches!(dialled, Err(Error::Untrusted)));
    }
}

#[tokio::test]
async fn a_peer_speaks_only_to_an_anchor_of_its_join_tokens_cluster() {
    let root = tempfile::tempdir().unwrap();
    let [ours, theirs] = ["ours", "theirs"].map(|name| Folder::at(root.path().join(name)));
    ours.create(&[]).and(theirs.create(&[])).unwrap();
    let token = ours.add("terminals", Kind::JoinToken, KeyLimits::default()).unwrap();
    let network = ToAnchors::new(Arc::new(Tcp), authority_in(&token).unwrap()).unwrap();

    for (folder, role, believed) in
        [(&ours, Role::Anchor, true), (&ours, Role::Gateway, false), (&theirs, Role::Anchor, false)]
    {
        let mut listener = Tcp.listen(&"127.0.0.1:0".into()).await.unwrap();
        let address = listener.address().unwrap();
        let acceptor = folder.identity(role).unwrap().acceptor();
        let hear = async { acceptor.accept(listener.accept().await?).await?.read_u8().await };
        let speak = async { network.connect(&address).await?.write_u8(7).await };
        let (heard, spoken) = tokio::join!(hear, speak);
        assert_eq!((heard.is_ok(), spoken.is_ok()), (believed, believed), "{role:?}");
    }
}

#[tokio::test]
async fn nodes_whose_clocks_say_1970_get_a_link() {
    let ours = Certificates::new(&[]).unwrap();
    let identity = Identity::with_clock(&ours.authority, &ours.anchor, || std::time::UNIX_EPOCH);
    let anchor = Links::new(Arc::new(Tcp), identity.unwrap());
    let mut incoming = anchor.listen(&"127.0.0.1:0".into()).await.unwrap();
    let address = incoming.address().unwrap();
    tokio::spawn(async move { [incoming.next().await, incoming.next().await] });
    anchor.dial(&address, Purpose::Replication).await.unwrap();
}
