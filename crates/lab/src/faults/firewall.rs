//! A simulated firewall, which drops packets between two hosts by direction, port or size. It has
//! the effect that a real one has on TCP: the connection stalls at the first dropped packet, and
//! goes on from there when the rule is lifted.

use std::collections::BTreeSet;
use std::io;

use link::Io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::sync::watch;

use super::Host;

const BUFFER_BYTES: usize = 16 << 10;

/// Which of the packets that one host sends to another are dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Packets {
    All,
    /// Those for the receiver's listening port, so on connections that the sender dialled.
    ToPort,
    /// Those of more than this many bytes, as with a wrong MTU.
    LargerThan(usize),
}

#[derive(Default)]
struct Rules {
    dropped: BTreeSet<(Host, Host, Packets)>,
    /// Whether connections that have a rule are to be closed, losing what they hold.
    reset: bool,
}

/// Clones share their rules.
#[derive(Clone, Default)]
pub(crate) struct Firewall(watch::Sender<Rules>);

impl Firewall {
    pub(crate) fn drop_packets(&self, from: Host, to: Host, packets: Packets) {
        self.0.send_modify(|rules| _ = rules.dropped.insert((from, to, packets)));
    }

    /// Closes the connections that have a rule, so that what they hold never arrives.
    pub(crate) fn reset(&self) {
        self.0.send_modify(|rules| rules.reset = true);
    }

    /// Lets what was held arrive, late.
    pub(crate) fn heal(&self) {
        self.0.send_replace(Rules::default());
    }

    /// Copies bytes both ways between the two ends of a connection, until it ends.
    pub(crate) async fn carry(
        &self,
        (dialler, near): (Host, &mut impl Io),
        (listener, far): (Host, &mut impl Io),
    ) -> io::Result<()> {
        let ((from_near, to_near), (from_far, to_far)) = (split(near), split(far));
        let outward = self.pump(from_near, to_far, (dialler, listener), true);
        let back = self.pump(from_far, to_near, (listener, dialler), false);
        let ends = [(dialler, listener), (listener, dialler)];
        let mut rules = self.0.subscribe();
        let is_reset =
            |it: &Rules| it.reset && it.dropped.iter().any(|rule| ends.contains(&(rule.0, rule.1)));
        tokio::select! {
            biased;
            () = async { _ = rules.wait_for(is_reset).await } => Ok(()),
            copied = futures::future::try_join(outward, back) => copied.map(drop),
        }
    }

    async fn pump(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
        direction: (Host, Host),
        to_port: bool,
    ) -> io::Result<()> {
        let (mut rules, mut buffer) = (self.0.subscribe(), vec![0; BUFFER_BYTES]);
        loop {
            // A close is held back like any data, since it too travels in a packet.
            let read = reader.read(&mut buffer).await;
            let length = *read.as_ref().unwrap_or(&0);
            let drops = |&(from, to, packets): &(Host, Host, Packets)| match packets {
                _ if (from, to) != direction => false,
                Packets::All => true,
                Packets::ToPort => to_port,
                Packets::LargerThan(bytes) => length > bytes,
            };
            _ = rules.wait_for(|rules| !rules.dropped.iter().any(drops)).await;
            if read? == 0 {
                return writer.shutdown().await;
            }
            writer.write_all(&buffer[..length]).await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{DuplexStream, duplex};
    use tokio::time::timeout;

    use super::*;

    const A: Host = Host::Anchor(0);
    const B: Host = Host::Anchor(1);

    /// The dialler's end and the listener's.
    fn connect(firewall: &Firewall, dialler: Host, listener: Host) -> (DuplexStream, DuplexStream) {
        let ((ours, mut near), (theirs, mut far), it) = (duplex(64), duplex(64), firewall.clone());
        tokio::spawn(async move { it.carry((dialler, &mut near), (listener, &mut far)).await });
        (ours, theirs)
    }

    async fn arrives(from: &mut DuplexStream, to: &mut DuplexStream, bytes: usize) -> bool {
        from.write_all(&vec![1; bytes]).await.unwrap();
        timeout(Duration::from_secs(1), to.read_exact(&mut vec![0; bytes])).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_rule_for_a_port_spares_replies_and_a_reset_loses_what_was_held() {
        let firewall = Firewall::default();
        firewall.drop_packets(A, B, Packets::ToPort);
        let ((mut a, mut b), (mut b_dials, mut a_listens)) =
            (connect(&firewall, A, B), connect(&firewall, B, A));
        assert!(!arrives(&mut a, &mut b, 1).await);
        assert!(arrives(&mut b, &mut a, 1).await);
        assert!(arrives(&mut a_listens, &mut b_dials, 1).await);
        firewall.reset();
        assert!(b.read_u8().await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_packet_holds_up_all_that_follows_it_until_the_network_heals() {
        let firewall = Firewall::default();
        firewall.drop_packets(A, B, Packets::LargerThan(8));
        let (mut a, mut b) = connect(&firewall, A, B);
        assert!(arrives(&mut a, &mut b, 8).await);
        assert!(!arrives(&mut a, &mut b, 9).await);
        assert!(!arrives(&mut a, &mut b, 1).await);
        firewall.heal();
        b.read_exact(&mut [0; 10]).await.unwrap();
    }
}
