//! Who gets certificates from `join` and `secrets rotate`, and whose stop working.

use link::{Network, Tcp};
use secrets::Role;
use tokio::io::AsyncReadExt;

use crate::rig::Server;

#[tokio::test]
async fn join_says_nothing_to_another_holder_of_the_anchors_certificate() {
    let (first, second) = (Server::bare(), Server::bare());
    let (_init, join) = first.begin(&format!("init {} mesh1 --stand-in", first.name)).await;
    let join = format!("{join} --root {}", second.root.path().display());
    let mut listener = Tcp.listen(&"127.0.0.1:0".into()).await.unwrap();
    let diverted = join.replace(&format!("{}:7404", first.name), &listener.address().unwrap());
    let stolen = first.secrets().identity(Role::Anchor).unwrap().acceptor();

    let overhear = async { stolen.accept(listener.accept().await?).await?.read_u8().await };
    let (overheard, _) = tokio::join!(overhear, second.refusal(&diverted));
    assert!(overheard.is_err(), "it sent its invitation to the thief");
    second.run(&join).await;
}

#[tokio::test]
async fn join_leaves_a_server_of_another_cluster_as_it_is() {
    let (first, foreign) = (Server::bare(), Server::bare());
    foreign.run("secrets init DIR").await;
    let before = foreign.secrets().files().unwrap();
    let (_init, join) = first.begin(&format!("init {} mesh1 --stand-in", first.name)).await;
    let refusal =
        foreign.refusal(&format!("{join} --root {}", foreign.root.path().display())).await;
    assert!(refusal.contains("in another cluster"), "{refusal}");
    assert_eq!(foreign.secrets().files().unwrap(), before);
}
