"""The timetables of faults. Each function is one scenario, and runs on a cluster of its own.

Times are in seconds from the start. A fault's `limit` is the longest pause that docs/promises.md
allows: 1 for an anchor that exits; 3 for one that falls silent, or within 10 s of another fault;
5 for a partial failure, or within 2 s of another fault; 8.5 after an outage.
"""

import time

import watch
from machine import CLIENT, FOUNDERS

# Places in what `roles_at` returns.
LEADER, FOLLOWER, OTHER_FOLLOWER = 0, 1, 2


def describe(role):
    return "leader" if role == LEADER else "follower"


def kills(run):
    """One anchor at a time is killed, terminated or drained."""
    for start, how, role, away in [
        (20, "kill", LEADER, 6),
        (43, "kill", FOLLOWER, 6),
        (66, "terminate", LEADER, 6),
        (89, "terminate", FOLLOWER, 6),
        (112, "kill", LEADER, 12),
        (135, "kill", OTHER_FOLLOWER, 6),
        (158, "drain", LEADER, 8),
        (181, "kill", LEADER, 6),
    ]:
        victim = run.roles_at(start)[role]
        run.fault(f"{how} {describe(role)}", limit=1)
        if how == "drain":
            run.on(CLIENT).admin("drain", victim)
            run.at(start + away)
            run.on(CLIENT).admin("resume", victim)
        else:
            getattr(run.on(victim), how)()
            run.at(start + away)
            run.on(victim).start()


def turns(run):
    """All three anchors stop in turn, each as soon as the one before it serves again."""
    for start, how, leader_last in [
        (20, "kill", False),
        (50, "terminate", False),
        (90, "kill", True),
        (120, "terminate", True),
        (160, "kill", False),
        (185, "kill", False),
    ]:
        anchors = run.roles_at(start)
        if how == "kill":
            run.fault("three crashes in turn", limit=5)
        else:
            run.fault("rolling restart", limit=3)
        for victim in reversed(anchors) if leader_last else anchors:
            getattr(run.on(victim), how)()
            run.await_down(victim)
            if run.me == victim:
                time.sleep(0.4)
            run.on(victim).start()
            run.await_serving(victim)


def half(run):
    """One anchor at a time is half broken: it loses only some of its packets, for 12 s."""
    for start, role, fault in [
        (20, LEADER, "drop-inbound-port"),
        (43, LEADER, "drop-large-outbound"),
        (66, LEADER, "drop-large-inbound"),
        (89, LEADER, "drop-outbound-port"),
        (112, FOLLOWER, "drop-large-inbound"),
        (135, FOLLOWER, "drop-large-outbound"),
        (158, FOLLOWER, "drop-inbound-port"),
        (181, LEADER, "drop-40-percent-inbound"),
    ]:
        victim = run.roles_at(start)[role]
        run.fault(f"{describe(role)}: {fault}", limit=5)
        run.on(victim).drop(fault)
        run.at(start + 12)
        run.on(victim).heal()


def dead(run):
    """One anchor stays dead while the other two are restarted in turn, twice each."""
    for start, role, how, wiped in [
        (20, LEADER, "kill", False),
        (110, FOLLOWER, "terminate", True),
    ]:
        anchors = run.roles_at(start)
        victim = anchors[role]
        run.fault("kill, and stay dead", limit=1)
        run.on(victim).kill()

        survivors = [anchor for anchor in anchors if anchor != victim]
        for turn, survivor in enumerate(2 * survivors):
            run.at(start + 15 + 14 * turn)
            run.fault(f"one dead: {how} and restart another", limit=5)
            run.outage_may_begin()
            getattr(run.on(survivor), how)()
            run.await_down(survivor)
            if run.me in (survivor, CLIENT):
                time.sleep(1)
            run.on(survivor).start()
            run.outage_ends()

        run.at(start + 72)
        run.fault("the dead one returns wiped" if wiped else "the dead one returns", limit=3)
        if wiped:
            run.on(victim).wipe()
        run.on(victim).start()
        run.await_serving(victim, within=15)


def disks(run):
    """Anchors come back on empty, old or damaged disks, and the leader's disk fills up."""
    run.at(15)
    run.on(*FOUNDERS).back_up()
    for start, role, loss, state in [
        (22, LEADER, "wipe", "wiped"),
        (42, LEADER, "restore", "old"),
        (62, FOLLOWER, "damage", "bytes damaged"),
        (82, LEADER, "truncate", "truncated"),
    ]:
        victim = run.roles_at(start)[role]
        run.fault(f"kill, back with disk {state}", limit=1)
        run.on(victim).kill()
        getattr(run.on(victim), loss)()
        run.at(start + 3)
        run.on(victim).start()
        run.await_serving(victim, within=14)

    stale_majority(run, 102, "restore")
    stale_majority(run, 140, "wipe")

    leader = run.roles_at(178)[LEADER]
    run.fault("leader's disk full", limit=5)
    run.on(leader).fill_disk()
    run.at(192)
    run.on(leader).free_disk()
    run.on(leader).start_if_stopped()


def stale_majority(run, start, loss):
    """One follower falls behind, and the other loses its disk. The leader alone has the newest
    tokens, and it is frozen. The two followers are a majority, and yet must serve nothing."""
    leader, behind, forgetful = run.roles_at(start)
    run.fault(f"stale majority ({loss})", limit=8.5)
    run.on(behind).freeze()
    run.at(start + 4)
    run.outage_may_begin()
    run.on(leader).freeze()
    run.on(forgetful).kill()
    getattr(run.on(forgetful), loss)()
    run.on(forgetful).start()
    run.at(start + 4.5)
    run.on(behind).wake()
    run.outage_is_certain()
    run.at(start + 16)
    run.on(CLIENT).health("^503")
    run.at(start + 18)
    run.outage_ends()
    run.on(leader).wake()
    run.await_serving(forgetful, within=18)


def odd(run):
    """Unusual faults that leave a quorum: freezes, wrong clocks, resets and lost gateways."""
    leader = run.roles_at(20)[LEADER]
    run.fault("leader frozen 6 s", limit=3)
    freeze(run, leader, until=26)

    leader = run.roles_at(40)[LEADER]
    run.fault("leader frozen 0.45 s in each second", limit=5)
    for second in range(40, 50):
        run.at(second)
        freeze(run, leader, until=second + 0.45)

    leader = run.roles_at(62)[LEADER]
    run.fault("leader's clock +1 day, then 1970", limit=3)
    run.on(leader).set_clock(ahead=86400)
    run.at(67)
    run.on(leader).set_clock(to=86400)
    run.at(72)
    run.on(leader).set_clock(ahead=0)

    follower = run.roles_at(78)[FOLLOWER]
    run.fault("live follower answers its port with resets", limit=5)
    run.on(follower).drop("reset-inbound-port")
    run.at(88)
    run.on(follower).heal()

    leader, follower, _ = run.roles_at(100)
    run.fault("leader and one follower cut, third sees both", limit=5)
    run.on(leader).drop("isolate", run.hosts[follower])
    run.at(114)
    run.on(leader).heal()

    leader = run.roles_at(126)[LEADER]
    run.fault("SIGTERM, then SIGKILL in mid-move", limit=3)
    run.on(leader).terminate(await_exit=False)
    run.at(126.25)
    run.on(leader).kill_if_running()
    run.at(129)
    run.on(leader).start()

    destroy_leader_and_gateways(run, 144)

    leader = run.roles_at(165)[LEADER]
    run.fault("leader frozen 14 s, past losing its vote", limit=3)
    freeze(run, leader, until=179)

    run.at(190)
    run.fault("all peers frozen", limit=1)
    freeze(run, CLIENT, until=200, process="fleet")


def freeze(run, machine, until, process="anchor"):
    run.on(machine).freeze(process)
    run.at(until)
    run.on(machine).wake(process)


def destroy_leader_and_gateways(run, start):
    """If the leader delivered a token before a standby had it, that token is now nowhere."""
    leader = run.roles_at(start)[LEADER]
    run.fault("leader cut off, destroyed, gateways killed", limit=5)
    run.on(leader).drop("drop-outbound-port")
    run.at(start + 0.25)
    run.on(leader).kill()
    run.on(leader).wipe()
    run.on(leader).heal()
    run.on(CLIENT).kill("gateway0")
    run.on(CLIENT).kill("gateway1")
    run.on(CLIENT).start_gateway(0)
    run.on(CLIENT).start_gateway(1)
    run.at(start + 5)
    run.on(leader).start()


def odder(run):
    """Unusual faults, most of which cost the quorum for a while, among hostile peers."""
    run.at(15)
    run.on(*FOUNDERS).back_up()

    leader = run.roles_at(20)[LEADER]
    run.fault("a clone of the leader boots from an old disk", limit=5)
    run.on(leader).start(clone=True)
    run.at(32)
    run.on(leader).kill_if_running("clone")

    run.at(42)
    run.fault("SIGTERM to all three", limit=8.5)
    run.outage_may_begin()
    run.on(*FOUNDERS).terminate()
    run.at(58)
    run.on(*FOUNDERS).start()
    run.outage_ends()

    _, first, second = run.roles_at(76)
    run.fault("owner and standby killed 100 ms apart", limit=8.5)
    run.outage_may_begin()
    run.on(first).kill()
    run.at(76.1)
    run.on(second).kill()
    run.at(76.4)
    run.outage_is_certain()
    run.at(82)
    run.outage_ends()
    run.on(first, second).start()

    victim = run.roles_at(98)[LEADER]
    run.fault("crash loop: killed while it catches up", limit=5)
    for crash in range(8):
        run.at(98 + 1.3 * crash)
        run.on(victim).kill()
        if crash % 3 == 1:
            run.on(victim).wipe()
        run.on(victim).start()

    leader, follower, _ = run.roles_at(124)
    run.fault("restart just as a dead voter loses its vote", limit=8.5)
    run.on(follower).kill()
    run.at(134.2)
    run.outage_may_begin()
    run.on(leader).kill()
    run.on(leader).start()
    run.at(139)
    run.on(follower).start()
    run.outage_ends()

    former_voter_meets_old_disk(run)


def former_voter_meets_old_disk(run):
    """One follower is frozen until it loses its vote, and the other two go on without it. It wakes
    to find the leader frozen, and the other follower back on a disk from before all this. Both
    believe that all three still vote, and yet they must serve nothing."""
    leader, former_voter, forgetful = run.roles_at(153)
    run.fault("ex-voter and an old disk, holder frozen", limit=8.5)
    run.on(forgetful).back_up()
    run.on(former_voter).freeze()
    run.at(168)
    run.outage_may_begin()
    run.on(leader).freeze()
    run.on(forgetful).kill()
    run.on(forgetful).restore()
    run.on(forgetful).start()
    run.at(168.5)
    run.on(former_voter).wake()
    run.outage_is_certain()
    run.at(182)
    run.outage_ends()
    run.on(leader).wake()


def retire(run):
    """Three new anchors replace the founders, whose machines then boot again by mistake."""
    founders, newcomers = run.on(*FOUNDERS), run.on(3, 4, 5)
    run.at(15)
    founders.back_up()
    run.at(18)
    run.fault("add three", limit=3)
    newcomers.start(join=FOUNDERS)
    for founder in FOUNDERS:
        run.at(30 + 12 * founder)
        run.fault("remove a founder", limit=3)
        run.on(CLIENT).admin("remove", founder)

    run.at(68)
    founders.kill_if_running()
    run.fault("retired machines boot, erased", limit=1)
    founders.wipe()
    founders.start()

    run.at(80)
    run.fault("kill a new anchor while they run", limit=1)
    run.on(3).kill()
    run.at(84)
    run.on(3).start(join=(4, 5))

    run.at(98)
    founders.kill_if_running()
    run.fault("retired machines boot, from backups", limit=1)
    founders.restore()
    founders.start()

    run.at(112)
    run.fault("real anchors frozen while the backups run", limit=8.5)
    run.outage_may_begin()
    newcomers.freeze()
    run.at(112.3)
    run.outage_is_certain()
    run.at(120)
    run.outage_ends()
    newcomers.wake()

    run.at(138)
    founders.kill_if_running()
    run.fault("anchor 5 again, at a new address", limit=3)
    run.at(139)
    run.on(CLIENT).admin("remove", 5)
    run.at(150)
    run.on(5).kill_if_running()
    run.on(0).wipe()
    run.on(0).start(join=(3, 4), id=5)
    run.await_serving(0, within=15)

    run.at(175)
    run.fault("kill, back wiped, founders long gone", limit=1)
    run.on(4).kill()
    run.on(4).wipe()
    run.at(178)
    run.on(4).start(join=(3, 0))
    run.await_serving(4, within=20)


def replace(run):
    """The sandbox's processes are killed. Then two founders are replaced, each while something else
    is wrong. Three anchors must vote throughout, or the last fault of each pair would be an outage."""
    leader = run.roles_at(20)[LEADER]
    run.fault("the leader's sandbox is killed", limit=1)
    run.on(leader).kill_sandbox()
    run.at(35)
    run.fault("every sandbox is killed, five times", limit=5)
    for second in range(35, 45, 2):
        run.at(second)
        run.on(*FOUNDERS).kill_sandbox()

    run.at(60)
    run.fault("remove one while its heir cannot catch up", limit=5)
    run.on(3).drop("drop-inbound-port")
    run.on(3).start(join=FOUNDERS)
    run.at(63)
    run.on(CLIENT).admin("remove", 0)
    run.at(69)
    run.on(3).heal()
    run.at(90)
    run.fault("kill a founder, back wiped", limit=1)
    run.on(1).kill()
    run.on(1).wipe()
    run.at(93)
    run.on(1).start()

    run.at(120)
    run.fault("add one and remove one, and a third is wiped", limit=5)
    run.on(4).start(join=(2, 3))
    run.at(122)
    run.on(CLIENT).admin("remove", 1)
    run.at(122.5)
    run.on(2).kill()
    run.on(2).wipe()
    run.at(126)
    run.on(2).start(join=(3, 4))

    run.at(165)
    run.fault("kill a new anchor", limit=1)
    run.on(3).kill()
    run.at(171)
    run.on(3).start(join=(2, 4))


def upgrade(run):
    """The cluster starts on an older build. Two anchors are upgraded, one of them is rolled back,
    and then all are upgraded, after which none can go back. The leader is killed while the builds
    are mixed. The gateways are upgraded after the first part, and rolled back after the second."""
    first, second, third = run.roles_at(20)
    for start, anchors in ((20, (first, second, first)), (110, (third, first))):
        for turn, anchor in enumerate(anchors):
            run.at(start + 25 * turn)
            run.fault("an anchor changes its release", limit=1)
            run.on(anchor).terminate()
            run.on(anchor).change_release()
            run.on(anchor).start()
            if turn < 2:
                leader = run.roles_at(start + 25 * turn + 12)[LEADER]
                run.fault("kill leader, among two releases", limit=1)
                run.on(leader).kill()
                run.on(leader).start()

        run.on(CLIENT).change_release()
        for gateway in (0, 1):
            run.at(start + 65 + 8 * gateway)
            run.fault("a gateway changes its release", limit=1)
            run.on(CLIENT).kill(f"gateway{gateway}")
            run.on(CLIENT).start_gateway(gateway)


def hostile(run):
    """The faults of `kills`, among hostile peers and beside a hostile caller."""
    kills(run)


def real(run):
    """The faults of `kills`, with a real model, a real draft model and a real peer."""
    kills(run)


def costly(run):
    """As `real`, beside a hostile caller whose sampling and schemas cost as much as they can."""
    kills(run)


def split(run):
    """Partitions, which are made from outside. README.md has their timetable."""
    if run.me == CLIENT:
        watch.health(run)
    else:
        watch.links(run)


def power(run):
    """Losses of power, which are caused from outside. README.md has their timetable."""
