"""Closed-loop clients. Writes what each sent and got, one request (with all its attempts) a line.
usage: record.py OUT SEED CLIENTS START END KEYFILE"""
import asyncio, gc, json, math, random, sys, time, uuid
out, seed, clients, start, end = open(sys.argv[1], "w"), sys.argv[2], int(sys.argv[3]), float(sys.argv[4]), float(sys.argv[5])
KEYS, PORTS, GIVE_UP = open(sys.argv[6]).read().split(), (8080, 8081), end + 60
WORDS = ("library book renew card branch hours loan fine map child story room printer archive local history "
         "music film reserve shelf return late open closed holiday computer class tax form café naïve 図書館").split()
SCHEMA = {"type": "object", "required": ["title", "n", "tags"], "properties": {"title": {"type": "string"}, "n": {"type": "integer"},
          "tags": {"type": "array", "minItems": 8, "maxItems": 20, "items": {"type": "string"}}}}
now = lambda: round(time.time(), 3)
def text(r, n): return " ".join(r.choices(WORDS, k=max(1, n)))
SYSTEM = [text(random.Random(i), 20 + 25 * (i % 5)) for i in range(20)]
def write(x): out.write(json.dumps(x, separators=(",", ":")) + "\n")
def lognormal(r, median, sigma, lo, hi): return int(min(hi, max(lo, r.lognormvariate(math.log(median), sigma))))

async def attempt(rec, gw, after=None, method="POST", hang_up_at=None, patience=None, why="ask"):
    """One HTTP exchange. `end` is done, error, cut, clean (no [DONE]), left (we hung up), status or timeout."""
    a = {"why": why, "gw": gw, "after": after, "sent": now(), "status": None, "events": [], "end": "cut"}
    rec["attempts"].append(a)
    body = json.dumps(rec["body"]).encode() if method == "POST" else b""
    head = f"{method} /v1/chat/completions HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\nAuthorization: Bearer {KEYS[rec['caller']]}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n"
    if rec["key"]: head += f"Idempotency-Key: {rec['key']}\r\n"
    if after: head += f"Last-Event-ID: {after}\r\n"
    w, loop = None, asyncio.get_running_loop()
    try:
        async with asyncio.timeout(max(GIVE_UP - time.time(), 15)):
            r, w = await asyncio.open_connection("127.0.0.1", PORTS[gw], limit=1 << 22)
            w.write(head.encode() + b"\r\n" + body)
            lines = (await r.readuntil(b"\r\n\r\n")).decode().split("\r\n")
            h = {k.lower(): v.strip() for k, _, v in (l.partition(":") for l in lines[1:])}
            a.update(status=int(lines[0].split()[1]), head=now(), seed=h.get("x-draftmesh-seed"), anchor=h.get("x-draftmesh-anchor"), retry=h.get("retry-after"))
            if a["status"] != 200:
                a["end"], a["error"] = "status", (await r.read()).decode()[:400]
                return a
            buf = b""
            while True:
                if patience and a["events"]:
                    try:
                        async with asyncio.timeout(patience): line = await r.readuntil(b"\r\n")
                    except TimeoutError:
                        if a["end"] == "cut": a["end"] = "left"
                        return a
                else: line = await r.readuntil(b"\r\n")
                size = int(line, 16)
                if not size:
                    if a["end"] == "cut": a["end"] = "clean"
                    return a
                *events, buf = (buf + (await r.readexactly(size + 2))[:-2]).split(b"\n\n")
                for e in events:
                    f = {k: v.strip() for k, _, v in (l.partition(":") for l in e.decode().split("\n"))}
                    if "data" not in f: continue
                    if a["end"] == "done": a["after_done"] = f["data"]
                    if f["data"] == "[DONE]": a["end"] = "done"; continue
                    d = json.loads(f["data"])
                    if "error" in d: a["end"], a["error"] = "error", f["data"]; continue
                    c = d["choices"][0]
                    # A later choice opens with an empty chunk that has no position. Any other without one is out of order.
                    if "id" not in f and c["index"] and not (c.get("token_ids") or c["delta"].get("content") or c.get("finish_reason") or c.get("logprobs")): continue
                    f.setdefault("id", -1)
                    if d["id"] not in a.setdefault("ids", []): a["ids"].append(d["id"])
                    a["events"].append((int(f["id"]), now(), c["index"], c.get("token_ids"), c["delta"].get("content") or "", c.get("finish_reason"), (c.get("logprobs") or {}).get("content")))
                    if hang_up_at and int(f["id"]) >= hang_up_at: a["end"] = "left"; return a
    except TimeoutError: a["end"] = "timeout"
    except (OSError, asyncio.IncompleteReadError): pass
    finally:
        a["closed"] = now()
        if w: w.transport.abort()
    return a

def request(r, history):
    caller = history[0] if history else min(int(r.paretovariate(0.8)) - 1, len(KEYS) - 1)
    messages = history[1] if history else [{"role": "system", "content": SYSTEM[caller]}]
    b = {"model": "default", "stream": True, "return_token_ids": True, "temperature": 0.7, "ignore_eos": True, "seed": r.getrandbits(60),
         "messages": messages + [{"role": "user", "content": text(r, lognormal(r, 30 if history else 55, 0.9, 5, 900))}], "max_tokens": lognormal(r, 320, 0.7, 32, 800)}
    x = r.random()
    if x < .12: b.update(frequency_penalty=.4, presence_penalty=.3, repetition_penalty=1.15)
    elif x < .20: b["response_format"] = {"type": "json_schema", "json_schema": {"name": "s", "schema": SCHEMA}}
    elif x < .26: b.update(temperature=1.9, stop=["the library is", "ing the b", "zq"])
    elif x < .30: b.update(top_p=.9, top_k=30, min_p=.02, logit_bias={"567": 3, "513": -5})
    elif x < .32: b.update(n=2, max_tokens=120)
    elif x < .35: b["private"] = True
    if r.random() < .07: b.update(logprobs=True, top_logprobs=2)
    kind = r.choices(["stock", "keyed", "hopper", "impatient", "eraser"], [35, 20, 20, 20, 5])[0]
    if kind != "stock" and r.random() < .4: del b["seed"]
    return {"kind": kind, "caller": caller, "body": b, "key": None if kind == "stock" else uuid.uuid4().hex, "attempts": []}

async def until_answered(rec, gw, **k):
    while True:
        a = await attempt(rec, gw, **k); gw ^= 1
        if (a["status"] not in (None, 503) and a["end"] != "cut") or time.time() > GIVE_UP: return a
        await asyncio.sleep(.3)

async def later(rec, r):
    """Asks again: soon, and after the last fault. An erased stream must be gone; any other must be the same."""
    for wait in ([0, 2, 10] if rec["kind"] == "eraser" else [r.uniform(0, 20)]) + [None]:
        await asyncio.sleep(wait if wait is not None else max(0, end - time.time()) + r.uniform(0, 8))
        if rec["kind"] == "eraser": await until_answered(rec, r.randrange(2), why="erased", hang_up_at=1)
        else: await until_answered(rec, r.randrange(2), why="replay", after=r.choice([None, rec["got"], rec["got"] // 2]))
    write(rec)

async def client(n, pending):
    r, history = random.Random(f"{seed}/{n}"), None
    await asyncio.sleep(start - time.time() + r.uniform(0, 8))
    while time.time() < end:
        rec = request(r, history); kind, gw, got, history = rec["kind"], r.randrange(2), 0, None
        while time.time() < GIVE_UP:
            a = await attempt(rec, gw, after=got, hang_up_at=got + r.randint(1, 150) if kind in ("hopper", "eraser") else None, patience=.15 if kind == "impatient" else None)
            if a["events"]: got = a["events"][-1][0]
            if a["end"] in ("done", "error") or a["status"] in (400, 410, 422): break
            if kind == "eraser" and got:
                await until_answered(rec, gw ^ 1, method="DELETE", why="erase"); break
            if a["end"] != "left": await asyncio.sleep(.1 if got else r.uniform(.3, 1))
            if kind == "stock": break
            gw ^= 1
        rec["got"] = got
        if rec["key"] and got and (kind == "eraser" and a["end"] != "done" or kind != "eraser" and r.random() < .1): pending.append(asyncio.create_task(later(rec, random.Random(r.random()))))
        else: write(rec)
        if a["end"] == "done" and len(rec["body"]["messages"]) < 4 and r.random() < .15:
            history = rec["caller"], rec["body"]["messages"] + [{"role": "assistant", "content": "".join(e[4] for t in rec["attempts"] for e in t["events"])}]

async def main():
    async def own_stalls():
        while True:
            t = now(); await asyncio.sleep(.02)
            if now() - t > .12: write({"stall": [t, now()]})
    watch, pending = asyncio.create_task(own_stalls()), []
    await asyncio.gather(*(client(n, pending) for n in range(clients)))
    await asyncio.gather(*pending)
    write({"complete": True}); out.close()
gc.disable(); asyncio.run(main())
