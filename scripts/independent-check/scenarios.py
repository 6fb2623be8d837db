"""The timetables. Limits in seconds are those of docs/promises.md: 1 for an anchor that exits, 3 for one that falls silent or
within 10 s of another fault, 5 for a partial failure or within 2 s of another, 8.5 after an outage; 99 where nothing is promised."""
C, ALL = "client", (0, 1, 2)
def kills(c):
    for k, (how, who) in enumerate([("kill", 0), ("kill", 1), ("term", 0), ("term", 1), ("kill", 0), ("kill", 2), ("drain", 0), ("kill", 0)]):
        t = 20 + 23 * k; v = c.pick(t)[who]; c.fault(f"{how} {'follower' if who else 'leader'}", 1)
        if how == "drain": c.on(C, "admin", "drain", v); c.at(t + 8); c.on(C, "admin", "resume", v)
        else: c.on(v, how); c.at(t + (12 if k == 4 else 6)); c.on(v, "start")
def turns(c):
    for t, how in [(20, "kill"), (50, "term"), (90, "kill"), (120, "term"), (160, "kill"), (185, "kill")]:
        order = c.pick(t); c.fault("three crashes in turn" if how == "kill" else "rolling restart", 5 if how == "kill" else 3)
        for v in order[::-1] if t in (90, 120) else order:
            c.on(v, how); c.wait(v, False)
            if c.me == v: c.at(c.now() - c.t0 + .4)
            c.on(v, "start"); c.wait(v, True)
def half(c):
    big = "meta length gt 1400 drop"
    for k, (who, what, rule) in enumerate([(0, "inbound port", ("input", "dport")), (0, "large outbound", ("output", "sport dport", big)), (0, "large inbound", ("input", "sport dport", big)),
            (0, "outbound port", ("output", "dport")), (1, "large inbound", ("input", "sport dport", big)), (1, "large outbound", ("output", "sport dport", big)),
            (1, "inbound port", ("input", "dport")), (0, "40% loss inbound", ("input", "sport dport", "numgen random mod 100 lt 40 drop"))]):
        t = 20 + 23 * k; v = c.pick(t)[who]; c.fault(f"{'follower' if who else 'leader'}: {what}", 5)
        c.on(v, "drop", *rule); c.at(t + 12); c.on(v, "heal")
def dead(c):
    for t, who, how in [(20, 0, "kill"), (110, 1, "term")]:
        o = c.pick(t); v = o[who]; c.fault("kill, and stay dead", 1); c.on(v, "kill")
        for k, w in enumerate([x for x in o if x != v] * 2):
            u = t + 15 + 14 * k; c.at(u); c.fault(f"one dead: {how} and restart another", 5); c.outage(1, False); c.on(w, how); c.wait(w, False)
            if c.me in (w, C): c.at(c.now() - c.t0 + 1)
            c.on(w, "start"); c.outage(0)
        c.at(t + 72); c.fault("the dead one returns" + " wiped" * who, 3)
        if who: c.on(v, "wipe")
        c.on(v, "start"); c.wait(v, True, 15)
def disks(c):
    c.at(15); c.on(ALL, "save")
    for t, who, what, op in [(22, 0, "wiped", ("wipe",)), (42, 0, "old", ("restore",)), (62, 1, "bytes damaged", ("damage", "bytes")), (82, 0, "truncated", ("damage", "truncate"))]:
        v = c.pick(t)[who]; c.fault(f"kill, back with disk {what}", 1); c.on(v, "kill"); c.on(v, *op); c.at(t + 3); c.on(v, "start"); c.wait(v, True, 14)
    for t, op in [(102, "restore"), (140, "wipe")]:
        # One falls behind; the leader, which alone has the newest tokens, is frozen; the third loses them. The two that run must serve nothing.
        l, a, b = c.pick(t); c.fault(f"stale majority ({op})", 8.5); c.on(a, "signal", "STOP"); c.at(t + 4); c.outage(1, False)
        c.on(l, "signal", "STOP"); c.on(b, "kill"); c.on(b, op); c.on(b, "start"); c.at(t + 4.5); c.on(a, "signal", "CONT"); c.outage(1)
        c.at(t + 16); c.on(C, "health", "^503"); c.at(t + 18); c.outage(0); c.on(l, "signal", "CONT"); c.wait(b, True, 18)
    v = c.pick(178)[0]; c.fault("leader's disk full", 5); c.on(v, "fill"); c.at(192); c.on(v, "unfill"); c.on(v, "revive")
def odd(c):
    v = c.pick(20)[0]; c.fault("leader frozen 6 s", 3); c.on(v, "signal", "STOP"); c.at(26); c.on(v, "signal", "CONT")
    v = c.pick(40)[0]; c.fault("leader frozen 0.45 s in each second", 5)
    for k in range(10): c.at(40 + k); c.on(v, "signal", "STOP"); c.at(40.45 + k); c.on(v, "signal", "CONT")
    v = c.pick(62)[0]; c.fault("leader's clock +1 day, then 1970", 3); c.on(v, "clock", 86400); c.at(67); c.on(v, "clock", "1970"); c.at(72); c.on(v, "clock", 0)
    v = c.pick(78)[1]; c.fault("live follower answers its port with resets", 5); c.on(v, "drop", "input", "dport", "reject with tcp reset"); c.at(88); c.on(v, "heal")
    l, a, b = c.pick(100); c.fault("leader and one follower cut, third sees both", 5); c.on(l, "cut", c.hosts[a]); c.at(114); c.on(l, "heal")
    v = c.pick(126)[0]; c.fault("SIGTERM, then SIGKILL in mid-move", 3); c.on(v, "signal", "TERM"); c.at(126.25); c.on(v, "sweep"); c.at(129); c.on(v, "start")
    v = c.pick(144)[0]; c.fault("leader cut off, destroyed, gateways killed", 5); c.on(v, "drop", "output", "dport"); c.at(144.25); c.on(v, "kill"); c.on(v, "wipe"); c.on(v, "heal")
    for g in (0, 1): c.on(C, "kill", f"gateway{g}")
    for g in (0, 1): c.on(C, "gateway", g)
    c.at(149); c.on(v, "start")
    v = c.pick(165)[0]; c.fault("leader frozen 14 s, past losing its vote", 3); c.on(v, "signal", "STOP"); c.at(179); c.on(v, "signal", "CONT")
    c.at(190); c.fault("all peers frozen", 1); c.on(C, "signal", "STOP", "fleet"); c.at(200); c.on(C, "signal", "CONT", "fleet")
def odder(c):
    c.at(15); c.on(ALL, "save")
    v = c.pick(20)[0]; c.fault("a clone of the leader boots from an old disk", 5); c.on(v, "start", None, None, "clone", 7500); c.at(32); c.on(v, "sweep", "clone")
    c.at(42); c.fault("SIGTERM to all three", 8.5); c.outage(1, False); c.on(ALL, "term"); c.at(58); c.on(ALL, "start"); c.outage(0)
    l, a, b = c.pick(76); c.fault("owner and standby killed 100 ms apart", 8.5); c.outage(1, False); c.on(a, "kill"); c.at(76.1); c.on(b, "kill"); c.at(76.4); c.outage(1); c.at(82); c.outage(0); c.on((a, b), "start")
    v = c.pick(98)[0]; c.fault("crash loop: killed while it catches up", 5)
    for k in range(8): c.at(98 + 1.3 * k); c.on(v, "kill"); k % 3 == 1 and c.on(v, "wipe"); c.on(v, "start")
    l, a, b = c.pick(124); c.fault("restart just as a dead voter loses its vote", 8.5); c.on(a, "kill"); c.at(134.2); c.outage(1, False); c.on(l, "kill"); c.on(l, "start"); c.at(139); c.on(a, "start"); c.outage(0)
    # The two that were left go on; then the dropped voter, with its stale membership, meets one of them on an old disk.
    l, a, b = c.pick(153); c.fault("ex-voter and an old disk, holder frozen", 8.5); c.on(b, "save"); c.on(a, "signal", "STOP"); c.at(168); c.outage(1, False)
    c.on(l, "signal", "STOP"); c.on(b, "kill"); c.on(b, "restore"); c.on(b, "start"); c.at(168.5); c.on(a, "signal", "CONT"); c.outage(1); c.at(182); c.outage(0); c.on(l, "signal", "CONT")
def retire(c):
    c.at(15); c.on(ALL, "save"); c.at(18); c.fault("add three", 3); c.on((3, 4, 5), "start", ALL)
    for i in ALL: c.at(30 + 12 * i); c.fault("remove a founder", 3); c.on(C, "admin", "remove", i)
    c.at(68); c.on(ALL, "sweep"); c.fault("retired machines boot, erased", 1); c.on(ALL, "wipe"); c.on(ALL, "start")
    v = 3; c.at(80); c.fault("kill a new anchor while they run", 1); c.on(v, "kill"); c.at(84); c.on(v, "start", (4, 5))
    c.at(98); c.on(ALL, "sweep"); c.fault("retired machines boot, from backups", 1); c.on(ALL, "restore"); c.on(ALL, "start")
    c.at(112); c.fault("real anchors frozen while the backups run", 8.5); c.outage(1, False); c.on((3, 4, 5), "signal", "STOP"); c.at(112.3); c.outage(1); c.at(120); c.outage(0); c.on((3, 4, 5), "signal", "CONT")
    c.at(138); c.on(ALL, "sweep"); c.fault("anchor 5 again, at a new address", 3); c.at(139); c.on(C, "admin", "remove", 5); c.at(150); c.on(5, "sweep"); c.on(0, "wipe"); c.on(0, "start", (3, 4), 5); c.wait(0, True, 15)
    c.at(175); c.fault("kill, back wiped, founders long gone", 1); c.on(4, "kill"); c.on(4, "wipe"); c.at(178); c.on(4, "start", (3, 0)); c.wait(4, True, 20)
def split(c): pass  # These two are struck from outside: see README.md.
def power(c): pass
