//! Who gets a link, over real sockets.

use std::sync::Arc;

use draftmesh_link::{Error, Links, Network, Purpose, Secret, Tcp};

#[tokio::test]
async fn only_a_dialler_with_the_secret_gets_a_link() {
    let links = Links::new(Arc::new(Tcp), Secret::new("ours"));
    let mut incoming = links.listen(&"127.0.0.1:0".into()).await.unwrap();
    let address = incoming.address().unwrap();
    let first = tokio::spawn(async move { incoming.next().await });

    let _mute = Tcp.connect(&address).await.unwrap();
    let others = Links::new(Arc::new(Tcp), Secret::new("theirs"));
    assert!(matches!(others.dial(&address, Purpose::Gateway).await, Err(Error::Secret)));

    let dialled = links.dial(&address, Purpose::Replication).await.unwrap();
    let (mut sender, _receiver) = dialled.split::<u32, u32>();
    sender.send(&7).await.unwrap();
    let (purpose, accepted) = first.await.unwrap();
    assert_eq!(purpose, Purpose::Replication);
    assert_eq!(accepted.split::<u32, u32>().1.recv().await.unwrap(), 7);
}
