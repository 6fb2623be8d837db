//! One anchor's ports and clock, and the speed of the link from this server to it.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use link::{Network, Tcp};
use protocol::maintenance::Request;
use tokio::time::timeout;

use super::findings::Findings;
use crate::anchor;
use crate::maintenance::Session;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The largest difference between two servers' clocks that is not reported. Correctness does not
/// depend on clocks, but logs and the dates in replies should agree.
const MAX_SKEW_S: f64 = 2.0;
/// A round trip that is longer than this is reported as slow. A commit takes a round trip or two,
/// and each token waits for a commit.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(10);
/// The same for two sites. A first token waits for several round trips.
const SLOW_ROUND_TRIP_BETWEEN_SITES: Duration = Duration::from_millis(50);
/// A link that is slower than this is reported. Below it, mirroring cannot keep up, and a failover
/// prefills most streams again.
const SLOW_MBIT_PER_S: f64 = 500.0;
/// How long a link's speed is measured. The test is short, and is sent in small parts, so that the
/// ledger's messages never queue for long behind it.
const PROBE_TIME: Duration = Duration::from_millis(500);
const PROBE_BYTES: usize = 1 << 20;

pub(super) async fn check(
    session: &mut Session,
    is_own: bool,
    gateway_port: u16,
    flags: &anchor::Flags,
    findings: &mut Findings,
) {
    let (address, found) = (session.address.clone(), session.found.clone());
    match found.serving {
        true if found.is_witness && !flags.directory => findings.ok("anchor", format!("{address} is a witness, and is up to date")),
        true => findings.ok("anchor", format!("{address} is serving")),
        false => findings.fail(
            "anchor",
            format!("{address} is running, but not serving"),
            "`draftmesh status` says what it waits for; if it is drained, `draftmesh anchors resume`",
        ),
    }
    let gateway = (format!("{}:{gateway_port}", session.host()), "patrons", "draftmesh-gateway");
    let peers = found.peer_address.map(|port| (port, "terminals", "draftmesh-anchor"));
    for (port, users, service) in peers.into_iter().chain((!found.is_witness).then_some(gateway)) {
        match timeout(CONNECT_TIMEOUT, Tcp.connect(&port)).await {
            Ok(Ok(_)) => findings.ok("ports", format!("{port} is open, for {users}")),
            _ => findings.fail(
                "ports",
                format!("{port} does not answer, and {users} need it"),
                format!("open it in that server's firewall, or `systemctl start {service}` there"),
            ),
        }
    }
    if is_own {
        let is_unset = std::time::SystemTime::now() < link::earliest_date();
        let finding = if is_unset {
            "this server's clock is years behind"
        } else {
            "this server's clock is set"
        };
        findings.warn_if(is_unset, "clock", finding, "`timedatectl set-ntp true`");
    } else if let Err(error) = measure(session, flags, findings).await {
        findings.fail("link", format!("{error:#}"), "check the cable, the switch and the MTU");
    }
}

async fn measure(
    session: &mut Session,
    flags: &anchor::Flags,
    findings: &mut Findings,
) -> Result<()> {
    let (address, link_gbit) = (session.address.clone(), flags.link_gbit);
    let theirs = session.ask(&Request::Inspect).await?.context("no answer")?.clock_ms;
    let skew_s = theirs as f64 / 1e3 - UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
    findings.warn_if(
        skew_s.abs() > MAX_SKEW_S,
        "clock",
        format!("{address} differs from this server by {skew_s:+.1} s"),
        "run `timedatectl set-ntp true` on both",
    );

    let mut round_trip = Duration::MAX;
    for _ in 0..10 {
        let began = Instant::now();
        session.ask(&Request::Discard(String::new())).await?;
        round_trip = round_trip.min(began.elapsed());
    }
    let finding = format!("a round trip to {address} takes {round_trip:.1?}");
    let sites = flags.site.as_ref().zip(session.found.sites.get(&session.found.id));
    // No KV cache crosses such a link, so it need not be fast.
    if flags.directory || sites.is_some_and(|(own, theirs)| own.is_apart_from(theirs)) {
        let fix = "choose sites that are nearer to each other";
        findings.warn_if(round_trip > SLOW_ROUND_TRIP_BETWEEN_SITES, "link", finding, fix);
        return Ok(());
    }
    let fix = "put the servers on one local network";
    findings.warn_if(round_trip > SLOW_ROUND_TRIP, "link", finding, fix);

    let (probe, began, mut probes) = (Request::Discard("0".repeat(PROBE_BYTES)), Instant::now(), 0);
    while began.elapsed() < PROBE_TIME {
        session.ask(&probe).await?;
        probes += 1;
    }
    // Each part waited a round trip for its answer. Leave that time out of the rate.
    let sending = began.elapsed().saturating_sub(round_trip * probes).max(began.elapsed() / 4);
    let mbit_per_s = f64::from(probes) * (PROBE_BYTES * 8) as f64 / 1e6 / sending.as_secs_f64();
    let finding = format!("{address} takes at least {mbit_per_s:.0} Mbit/s");
    let fix = format!(
        "check the cable and the switch port's speed; if that is all they can do, lower `link-gbit` \
         from {link_gbit} to {:.2}",
        mbit_per_s / 2e3
    );
    findings.warn_if(mbit_per_s < SLOW_MBIT_PER_S, "link", finding, fix);
    Ok(())
}
