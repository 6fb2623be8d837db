"""One machine's part in a fixed timetable of faults. It takes no orders: every machine runs the same timetable
from the same T0, reads the anchors' public metrics to see who leads, and does only its own part.
usage: node.py run T0 | node.py do ACTION [ARG..]      (env FC_NODE, FC_LOGS, FC_DISK; FC_LOCAL=scenario,.. on one machine)"""
import json, os, random, re, shutil, signal, subprocess as sp, sys, time, urllib.request, urllib.error
HERE = os.path.dirname(os.path.abspath(__file__)); P = HERE + "/prog/draftmesh"
import ssl; TLS = ssl._create_unverified_context()  # The metrics are public, and need no credential.
LOCAL = os.environ.get("FC_LOCAL"); LENGTH = 205
NAMES = LOCAL.split(",") if LOCAL else "kills turns half dead disks odd odder retire split power".split()
def layout():
    """Clients first, one for each scenario, then each scenario's anchors."""
    n, all = len(NAMES), {}
    for i, name in enumerate(NAMES):
        k = 6 if name == "retire" else 3
        all[name] = (i, list(range(n, n + k))); n += k
    return all

class Node:
    def __init__(s):
        index, s.out, s.data = int(os.environ["FC_NODE"]), os.environ["FC_LOGS"], os.environ["FC_DISK"]
        s.name, s.nodes = next((k, a) for k, (c, a) in layout().items() if index == c or index in a)
        s.me = s.nodes.index(index) if index in s.nodes else "client"
        s.hosts = [f"machine{n}" for n in s.nodes]; s.secrets, s.disk = s.out + "/secrets", s.data + "/a"
        s.offset = time.time() - time.monotonic()
    def now(s): return round(time.monotonic() + s.offset, 3)
    def log(s, **k): open(s.out + "/events.jsonl", "a").write(json.dumps({"t": s.now(), "scenario": s.name, "by": s.me, **k}) + "\n")
    def at(s, t): time.sleep(max(0, s.t0 + t - s.now()))
    def metrics(s, i):
        try: return {k: float(v) for k, v in re.findall(r"^draftmesh_(\S+) (\S+)$", urllib.request.urlopen(f"https://{s.hosts[i]}:7402/metrics", timeout=.5, context=TLS).read().decode(), re.M)}
        except Exception: return {}
    def pick(s, t):
        """The leader and the two others, as they are a second before t."""
        s.at(t - 1); l = next((i for i in range(3) if s.metrics(i).get("ledger_leader")), None)
        if l is None: l = 0; s.log(problem=f"no leader to be seen at {t}")
        s.log(pick=t, leader=l); s.at(t); return l, (l + 1) % 3, (l + 2) % 3
    def wait(s, i, serving, most=20):
        end = s.now() + most
        while s.now() < end:
            m = s.metrics(i)
            if (m.get(SERVING) if serving else not m): return
            time.sleep(.04)
        if s.me == "client": s.log(problem=f"anchor {i} was not {'serving' if serving else 'down'} after {most} s")
    def on(s, who, action, *args):
        if s.me == who or (isinstance(who, tuple) and s.me in who):
            s.log(action=action, args=args)
            try: getattr(s, action)(*args)
            except Exception as e: s.log(harness=f"{action}: {e!r}")
    def fault(s, what, limit):
        """From now to the next mark, no gap may pass `limit` s. Time in an outage does not count."""
        if s.me == "client": s.log(fault=what, limit=float(limit))
    def mark(s, what, limit): s.fault(f"{what} (leader {[i for i in range(3) if s.metrics(i).get('ledger_leader')]})", limit)
    def down(s, what): s.fault(what, 8.5); s.outage(1, False)
    def recover(s): s.health("^503 .*(wait|await)"); s.outage(0); s.admin("recover", "--yes")
    def outage(s, on, certain=True):
        if s.me == "client": s.log(outage=bool(int(on)), certain=bool(int(certain)))
    # Processes, known by the ids that we kept when we started them.
    def spawn(s, name, *args):
        p = sp.Popen([P, *args], stdin=sp.DEVNULL, stdout=open(f"{s.out}/{name}.log", "a"), stderr=sp.STDOUT, start_new_session=True, env={**os.environ, "NO_COLOR": "1"})
        open(f"{s.out}/{name}.pid", "w").write(str(p.pid))
    def alive(s, name="anchor"):
        try:
            pid = int(open(f"{s.out}/{name}.pid").read())
            return pid if len(os.listdir(f"/proc/{pid}/task")) > 1 or open(f"/proc/{pid}/stat").read().rsplit(") ")[1][0] != "Z" else None
        except OSError: return None
    def signal(s, sig, name="anchor", wait=False):
        pid = s.alive(name)
        if not pid: return s.log(problem=f"{name} had exited unasked")
        t = s.now(); os.kill(pid, getattr(signal, "SIG" + sig))
        while wait and s.alive(name) and s.now() < t + 20: time.sleep(.01)
        if wait and sig == "TERM": s.log(term_took=round(s.now() - t, 2))
    def kill(s, name="anchor"): s.signal("KILL", name, True)
    def term(s): s.signal("TERM", wait=True)
    def sweep(s, name="anchor"):
        s.log(note=f"{name} still ran: {bool(s.alive(name))}")
        if s.alive(name): s.kill(name)
    def addresses(s, which): return ",".join(f"{s.hosts[i]}:7400" for i in which)
    def start(s, join=None, id=None, name="anchor", port=7400):
        how = ["--join", s.addresses(join), "--address", f"{s.hosts[s.me]}:{port}"] if join else ["--anchors", ",".join(f"{i}={s.hosts[i]}:7400" for i in range(3))]
        s.spawn(name, "anchor", "--id", str(s.me if id is None else id), *how, "--listen", f"0.0.0.0:{port}", "--peer-listen", f"0.0.0.0:{port + 1}", "--metrics-listen", f"0.0.0.0:{port + 2}",
                "--data", s.disk + ("" if name == "anchor" else ".old"), "--secrets", s.secrets, "--pacing", "sleep" if LOCAL else "spin")
    def gateway(s, g): s.spawn(f"gateway{g}", "gateway", "--anchors", s.addresses(range(3)), "--listen", f"127.0.0.1:{8080 + g}", "--secrets", s.secrets)
    def admin(s, *args):
        t = s.now(); r = sp.run([P, "anchors", *map(str, args), "--anchors", s.addresses(range(3) if args[0] == "found" else range(len(s.hosts))), "--secrets", s.secrets, "--wait", "40s" if args[0] == "found" else "18s"], capture_output=True, text=True, stdin=sp.DEVNULL)
        s.log(admin=args, rc=r.returncode, took=round(s.now() - t, 2), said=(r.stdout + r.stderr)[-700:])
        if r.returncode: s.log(problem=f"anchors {args} failed: {r.stderr[-200:]}")
    def health(s, want=None):
        try: r = urllib.request.urlopen("http://127.0.0.1:8080/health", timeout=5)
        except urllib.error.HTTPError as e: r = e
        body = r.read().decode(); s.log(health=r.status, body=body)
        if want and not re.search(want, f"{r.status} {body}"): s.log(problem=f"/health should match {want}: {r.status} {body}")
    # Disks.
    def wipe(s): shutil.rmtree(s.disk)
    def save(s): shutil.rmtree(s.disk + ".old", ignore_errors=True); shutil.copytree(s.disk, s.disk + ".old")
    def restore(s): s.wipe(); shutil.copytree(s.disk + ".old", s.disk)
    def damage(s, how):
        f = max((os.path.join(d, n) for d, _, ns in os.walk(s.disk) for n in ns), key=os.path.getsize); size, r = os.path.getsize(f), random.Random(1)
        with open(f, "r+b") as h:
            if how == "truncate": h.truncate(size // 2)
            else:
                for page in range(1, size // 4096, 7): h.seek(page * 4096 + r.randrange(4000)); h.write(r.randbytes(8))
    def fill(s):
        if not LOCAL: v = os.statvfs(s.data); sp.run(f"fallocate -l {v.f_bavail * v.f_frsize - (1 << 22)} {s.data}/fill; cat /dev/zero > {s.data}/fill2", shell=True, stderr=sp.DEVNULL)
    def unfill(s): sp.run(f"rm -f {s.data}/fill {s.data}/fill2", shell=True)
    def revive(s):
        s.log(note=f"still ran: {bool(s.alive())}")
        if not s.alive(): s.start()
    def clock(s, ahead):
        if not LOCAL: time.clock_settime(time.CLOCK_REALTIME, s.now() + ahead if ahead != "1970" else 86400)
    # Packets: only the product's own ports are touched.
    def nft(s, text): sp.run([HERE + "/nft/nft", text], check=True, env={"LD_LIBRARY_PATH": HERE + "/nft"})
    def drop(s, hook, ports, rest="drop", port="7400"):
        s.nft(f"add table ip fc; add chain ip fc {hook} {{ type filter hook {hook} priority 0; }}; " + "; ".join(f"add rule ip fc {hook} tcp {p} {port} {rest}" for p in ports.split()))
    def heal(s): s.nft("delete table ip fc")
    def cut(s, other, hooks="input output"):
        import socket
        for h in hooks.split(): s.drop(h, "sport dport", f"ip {'saddr' if h == 'input' else 'daddr'} {socket.gethostbyname(other)} drop")

    def run(s, t0):
        s.t0 = float(t0); shutil.copytree(HERE + "/secrets", s.secrets)
        if s.me in (0, 1, 2): s.start()
        if s.me == "client":
            s.gateway(0); s.gateway(1); s.admin("found")
            s.spawn("fleet", "fleet", "--fleet", f"{HERE}/prog/fleet-{'small' if LOCAL else 'nasty' if s.name == 'odder' else '600'}.json", "--join", ",".join(h + ":7401" for h in s.hosts[:3]), "--join-token-file", HERE + "/token.txt")
            each = 20 if LOCAL else 100 if s.name in ("kills", "turns", "half", "dead", "power", "split") else 70
            loads = [sp.Popen([sys.executable, HERE + "/record.py", f"{s.data}/record{i}.jsonl", f"{s.name}{i}", str(each), str(s.t0), str(s.t0 + LENGTH), HERE + "/keys.txt"]) for i in range(4)]
            s.log(t0=s.t0, clients=4 * each); s.fault("warm-up", 99); s.at(12); s.fault("no fault", 1)
        import scenarios; getattr(scenarios, s.name)(s)
        s.at(LENGTH)
        if s.me == "client":
            s.health('^200 .*"anchors_serving":3')
            for i in range(len(s.hosts)): s.log(anchor=i, metrics={k: v for k, v in s.metrics(i).items() if re.match("kv_tokens|ledger_(alarms|term|evic)|pass_tokens", k)})
            for p in loads: p.wait()
            for name in ("gateway0", "gateway1", "fleet"): s.kill(name)
            sp.run([sys.executable, HERE + "/check.py", "record", s.data, s.out]); open(s.out + "/done", "w")
SERVING = "serving"
if __name__ == "__main__":
    n = Node()
    n.run(sys.argv[2]) if sys.argv[1] == "run" else n.on(n.me, *sys.argv[2:])
