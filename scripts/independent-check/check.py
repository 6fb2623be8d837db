"""check.py record DATA OUT: holds one cluster's record to the promises about tokens.  check.py report FOLDER..: adds faults and times."""
import collections, copy, glob, json, multiprocessing, os, re, subprocess, sys
P = os.path.dirname(os.path.abspath(__file__)) + "/prog/draftmesh"
def seed_of(r): return r["body"].get("seed", next((int(a["seed"]) for a in r["attempts"] if a.get("seed")), None))
def judge(r, want):
    """Yields (rule, time, detail). `want` is the oracle's reply for each choice."""
    order = [(i, k) for k in range(max([len(w["token_ids"]) for w in want], default=0)) for i, w in enumerate(want) if k < len(w["token_ids"])]
    texts, erased, had = {}, False, False
    if len({i for a in r["attempts"] for i in a.get("ids", [])}) > 1 or len({a["seed"] for a in r["attempts"] if a.get("seed")}) > 1: yield "one-stream", r["attempts"][0]["sent"], "ids or seeds differ"
    for a in r["attempts"]:
        t, s, pos = a["closed"], a["status"], a["after"] or 0
        if a["why"] == "erase" and s == 204: erased = True; continue
        if a["why"] == "erased" and erased:
            if s not in (410, 503, None): yield "erased", t, f"{s} after a 204"
            continue
        if s in (429, 503) and not a["retry"]: yield "refusal", t, "no Retry-After"
        if s not in (None, 200, 503) and (s != 429 or had): yield "durable" if had else "refusal", t, f"{s} after={a['after']} {a.get('error')}"
        for id, at, index, tokens, text, finish, logprobs in a["events"]:
            had = True; pos += 1
            if id != pos: yield "in-order", at, f"id {id}, not {pos}"; break
            if id > len(order): yield "exact", at, "beyond the end"; break
            i, k = order[id - 1]; w = want[i]
            if (index, tokens, finish) != (i, [w["token_ids"][k]], w["finish_reason"] if k + 1 == len(w["token_ids"]) else None): yield "exact", at, f"id {id}: {index, tokens, finish}, not {i, w['token_ids'][k]}"; break
            if w.get("logprobs") and logprobs != [w["logprobs"]["content"][k]]: yield "logprobs", at, f"id {id}: {logprobs} not {w['logprobs']['content'][k]}"; break
            if texts.setdefault(id, text) != text: yield "exact", at, f"text of id {id} changed"
        if a["end"] == "done" and pos != len(order) or a["end"] == "clean" or "after_done" in a: yield "honest-end", t, f"{a['end']} at {pos} of {len(order)}"
        if a["end"] in ("error", "timeout"): yield "finishes", t, f"{a['end']} at {pos} {a.get('error', '')}"
        if a["end"] == "cut" and s == 200: yield "cut", t, f"gateway {a['gw']} at {pos}"
    for i, w in enumerate(want):
        text = "".join(texts[id] for id in sorted(texts) if order[id - 1][0] == i)
        if not (w["text"] == text if len(texts) == len(order) else w["text"].startswith(text)): yield "exact", t, "text differs"
    if r["key"] and not erased and not any(a["end"] == "done" for a in r["attempts"]): yield "finishes", t, "never finished"

def planted(r, want):
    """The checker must catch each of these changes to a good record."""
    def token(a): a["events"][3][3] = [a["events"][3][3][0] + 1]
    def text(a): a["events"][3][4] += "x"
    changes = [token, text, lambda a: a["events"].pop(3), lambda a: a["events"].insert(3, a["events"][3]), lambda a: a["events"].pop(), lambda a: a["ids"].append("other"), lambda a: a.update(end="clean")]
    for change in changes:
        c = copy.deepcopy(r); change(c["attempts"][0]); assert list(judge(c, want)), "the checker is blind"
    c = copy.deepcopy(r); c["attempts"].append({**c["attempts"][0], "status": 400, "events": [], "end": "status"}); assert list(judge(c, want))

def one(path):
    lines = [json.loads(l) for l in open(path)]; recs = [l for l in lines if "body" in l]
    asks = [{**r["body"], "n": 1, "seed": (seed_of(r) + i + 2**63) % 2**64 - 2**63} for r in recs if seed_of(r) is not None for i in range(r["body"].get("n", 1))]
    oracle = iter(subprocess.run([P, "generate"], input="".join(json.dumps(b) + "\n" for b in asks), capture_output=True, text=True, check=True).stdout.rstrip("\n").split("\n"))
    n, o = collections.Counter(), {k: [] for k in ("bad", "evidence", "gaps", "refused", "accepted")}; o["stalls"] = [l["stall"] for l in lines if "stall" in l]; ticks = collections.Counter()
    if not lines[-1].get("complete"): o["bad"].append(["harness", 0, "the recorder did not finish", ""])
    for r in recs:
        want = [json.loads(next(oracle)) for _ in range(r["body"].get("n", 1))] if seed_of(r) is not None else []
        bad = list(judge(r, want)); o["bad"] += [[*b, r["kind"] + " " + str(r["key"])] for b in bad]
        if any(b[0] != "cut" for b in bad) and len(o["evidence"]) < 4: o["evidence"].append([bad, r])
        if not bad and not n["planted"] and r["kind"] == "stock" and r["attempts"][0]["end"] == "done" and r["got"] > 9: planted(r, want); n["planted"] = 8
        n["streams"] += r["got"] > 0
        for f in ("logprobs", "response_format", "frequency_penalty", "n", "stop"): n[f] += f in r["body"] and r["got"] > 0
        last = None
        for a in r["attempts"]:
            n["tokens"] += len(a["events"]); n["resumes"] += bool(a["after"]) and a["status"] == 200; n["erasures"] += a["status"] == 204; n["replays"] += a["why"] == "replay"
            if a["status"] in (429, 503): o["refused"].append([a["sent"], a["closed"], a["status"]])
            if a["status"] == 204 or a["status"] == 200 and a is r["attempts"][0]: o["accepted"].append([a["sent"], a["head"], a["events"][0][1] if a["events"] else None])
            for e in a["events"] if a["why"] == "ask" else []:
                if last and e[1] - last > .2: o["gaps"].append([last, e[1], r["kind"]])
                if r["kind"] == "stock": ticks[str(int(e[1] * 10))] += 1
                last = e[1]
    return {**o, "counts": n, "ticks": ticks}

def record(data, out):
    with multiprocessing.Pool(4) as pool: parts = pool.map(one, glob.glob(data + "/record*.jsonl"))
    all = {k: sum((p[k] for p in parts[1:]), parts[0][k]) for k in parts[0]}
    import gzip; json.dump(all, gzip.open(out + "/checked.json.gz", "wt"))
    print(dict(all["counts"]), collections.Counter(b[0] for b in all["bad"]))

def report(folders):
    import gzip
    events, total, failed = collections.defaultdict(list), collections.Counter(), []
    for f in (f for d in folders for f in glob.glob(d + "/*/events.jsonl")):
        for l in open(f): e = json.loads(l); e["dir"] = os.path.dirname(f); events[e["scenario"]].append(e)
    for name, ev in events.items():
        ev.sort(key=lambda e: e["t"]); first = next(e for e in ev if "t0" in e); t0 = first["t0"]
        def fail(x): failed.append(f"{name}: {x}")
        try: c = json.load(gzip.open(first["dir"] + "/checked.json.gz"))
        except OSError: fail("NO RESULT"); continue
        total.update(c["counts"]); print(f"\n== {name}: {first['clients']} clients, {c['counts']['streams']} streams, {c['counts']['tokens']} tokens, recorder's longest stall {max([b - a for a, b in c['stalls']], default=0):.2f}")
        gateway_kills = [e["t"] for e in ev if e.get("action") == "kill" and e["args"] and "gateway" in e["args"][0]]
        by = collections.defaultdict(list)
        for rule, t, detail, who in c["bad"]:
            if not (rule == "cut" and any(-.1 < t - k < 2 for k in gateway_kills)): by[rule].append((round(t - t0, 2), detail[:200], who))
        for rule, l in by.items(): fail(f"{rule} x{len(l)}, first {min(l)}, last at {max(l)[0]}")
        outages, began, sure = [], None, None
        for e in (e for e in ev if "outage" in e):
            if e["outage"]: began = began or e["t"]; sure = e["t"] if e["certain"] else None; continue
            outages.append((began, e["t"]))
            if sure:
                n = sum(sure < a[0] and a[1] < e["t"] - .1 for a in c["accepted"]); m = sum(v for k, v in c["ticks"].items() if sure + 1.5 < int(k) / 10 < e["t"] - .2)
                slow = [b - a for a, b, _ in c["refused"] if sure < a < e["t"] and b - a > 5]
                if n or m or slow: fail(f"with no quorum at {sure - t0:.0f}: {n} accepted, {m} tokens, {len(slow)} refusals after over 5 s")
            began = sure = None
        def charged(a, b):
            """A gap that meets an outage counts from the outage's end."""
            return b - max([a] + [min(e, b) for s, e in outages if s - .3 < b and a < e])
        marks = [e for e in ev if "fault" in e]
        for m, nxt in zip(marks, marks[1:] + [{"t": 1e12}]):
            inside = lambda t: m["t"] <= t < nxt["t"]
            gaps = [(charged(a, b), k, a) for a, b, k in c["gaps"] if inside(b)]; worst = max(gaps, default=(0, "", t0)); plain = max([g[0] for g in gaps if g[1] in ("stock", "keyed")], default=0)
            refused = [(s, a, b) for a, b, s in c["refused"] if inside(b) and charged(a, b) > 0]; n503 = [r for r in refused if r[0] == 503]
            ttft = max([charged(a, f) for a, _, f in c["accepted"] if f and inside(f)], default=0); over = sum(g[0] > m["limit"] for g in gaps)
            took = [e.get("term_took") or e.get("took") for e in ev if inside(e["t"]) and ("term_took" in e or "took" in e)]
            total["faults"] += m["fault"] not in ("warm-up", "no fault")
            print(f" {m['t'] - t0:4.0f} {m['fault']:48} gap {worst[0]:5.2f} (no resume {plain:5.2f}) limit {m['limit']:<4g} first token {ttft:5.2f} 503x{len(n503)} 429x{len(refused) - len(n503)} {took or ''}")
            if over: fail(f"TIME {m['fault']} at {m['t'] - t0:.0f}: {over} gaps over {m['limit']:g} s, longest {worst[0]:.2f} ({worst[1]}, from {worst[2] - t0:.2f})")
            if n503 and (m["limit"] <= 3 or max(charged(m["t"], r[1]) for r in n503) > m["limit"]): fail(f"AVAILABLE {m['fault']} at {m['t'] - t0:.0f}: {len(n503)} 503s, last sent at {max(r[1] for r in n503) - t0:.1f}")
        picks, sums = collections.defaultdict(set), collections.Counter()
        for e in ev:
            if "problem" in e or "harness" in e: fail(f"{'HARNESS ' * ('harness' in e)}at {e['t'] - t0:.1f} on {e['by']}: {e.get('problem') or e['harness']}")
            if "pick" in e: picks[e["pick"]].add(e["leader"])
            sums.update(e.get("metrics", {}))
        for t, l in picks.items():
            if len(l) > 1: fail(f"HARNESS the machines saw different leaders at {t}")
        print("     since last starts:", {re.sub(r'.*="|"}|_total', "", k): int(v) for k, v in sums.items() if re.search("imported|rejected|accepted|alarms", k)})
        if sums['kv_tokens_total{op="rejected"}'] or sums["ledger_alarms_total"]: fail("alarms or rejected copies")
        for f in {f for e in ev for f in glob.glob(e["dir"] + "/*.log")}:
            for l in [l for l in open(f, errors="replace") if re.search("panicked|cannot be right|differed from|Traceback|図書館", l)][:1]: fail(f"LOG {f}: {l[:250].strip()}")
    print("\n", dict(total)); print("\n".join("FAIL " + f for f in failed) or "PASS"); sys.exit(bool(failed))
if __name__ == "__main__": record(*sys.argv[2:]) if sys.argv[1] == "record" else report(sys.argv[2:])
