"""The promises about one request's tokens, whatever the faults were."""

from exchange import Event


def judge(record, replies):
    """The rules that a record breaks, as (rule, time, detail).

    `replies` is what `draftmesh generate` gives for each of the request's choices.
    """
    return list(Judge(record, replies).violations())


class Judge:
    def __init__(self, record, replies):
        self.record, self.replies = record, replies
        # Choices take turns. This has the choice and the place in it of each event, by id - 1.
        longest = max((len(reply["token_ids"]) for reply in replies), default=0)
        self.order = [
            (choice, place)
            for place in range(longest)
            for choice, reply in enumerate(replies)
            if place < len(reply["token_ids"])
        ]
        self.text_by_id = {}
        self.has_begun = False

    def violations(self):
        attempts = self.record["attempts"]
        ids = {id for attempt in attempts for id in attempt.get("ids", [])}
        seeds = {attempt["seed"] for attempt in attempts if attempt.get("seed")}
        if len(ids) > 1 or len(seeds) > 1:
            yield "one-stream", attempts[0]["sent"], "ids or seeds differ"

        is_erased = False
        for attempt in attempts:
            if attempt["why"] == "erase" and attempt["status"] == 204:
                is_erased = True
            elif attempt["why"] == "erased" and is_erased:
                if attempt["status"] not in (410, 503, None):
                    yield "erased", attempt["closed"], f"{attempt['status']} after a 204"
            else:
                yield from self.check_status(attempt)
                yield from self.check_events(attempt)

        end = attempts[-1]["closed"]
        for choice in range(len(self.replies)):
            if not self.text_agrees(choice):
                yield "exact", end, "text differs"
        is_done = any(attempt["end"] == "done" for attempt in attempts)
        if self.record["key"] and not is_erased and not is_done:
            yield "finishes", end, "never finished"

    def check_status(self, attempt):
        status, time = attempt["status"], attempt["closed"]
        if status in (429, 503) and not attempt["retry"]:
            yield "refusal", time, "no Retry-After"
        # Overload may refuse a new stream, but never one that has begun.
        allowed = (None, 200, 503) if self.has_begun else (None, 200, 503, 429)
        if status not in allowed:
            detail = f"{status} after={attempt['after']} {attempt.get('error')}"
            yield "durable" if self.has_begun else "refusal", time, detail

    def check_events(self, attempt):
        position = attempt["after"] or 0
        for event in map(Event._make, attempt["events"]):
            self.has_begun = True
            position += 1
            if wrong := self.compare(event, position):
                rule, detail = wrong
                yield rule, event.at, detail
                break
            if self.text_by_id.setdefault(event.id, event.text) != event.text:
                yield "exact", event.at, f"text of id {event.id} changed"

        end, time, total = attempt["end"], attempt["closed"], len(self.order)
        if (end == "done" and position != total) or end == "clean" or "after_done" in attempt:
            yield "honest-end", time, f"{end} at {position} of {total}"
        if end in ("error", "timeout"):
            yield "finishes", time, f"{end} at {position} {attempt.get('error', '')}"
        if end == "cut" and attempt["status"] == 200:
            yield "cut", time, f"gateway {attempt['gw']} at {position}"

    def compare(self, event, position):
        """The rule and the detail, if this is not the event that belongs at `position`."""
        if event.id != position:
            return "in-order", f"id {event.id}, not {position}"
        if event.id > len(self.order):
            return "exact", "beyond the end"
        choice, place = self.order[event.id - 1]
        reply = self.replies[choice]
        token, is_last = reply["token_ids"][place], place + 1 == len(reply["token_ids"])
        seen = (event.choice, event.tokens, event.finish_reason)
        if seen != (choice, [token], reply["finish_reason"] if is_last else None):
            return "exact", f"id {event.id}: {seen}, not {choice, token}"
        if reply.get("logprobs"):
            logprobs = reply["logprobs"]["content"][place]
            if event.logprobs != [logprobs]:
                return "logprobs", f"id {event.id}: {event.logprobs} not {logprobs}"
        return None

    def text_agrees(self, choice):
        ids = (id for id in sorted(self.text_by_id) if self.order[id - 1][0] == choice)
        text, expected = "".join(self.text_by_id[id] for id in ids), self.replies[choice]["text"]
        is_whole = len(self.text_by_id) == len(self.order)
        return text == expected if is_whole else expected.startswith(text)


def plant_errors(record, replies):
    """Spoils a sound record in several ways, each of which `judge` must catch. Returns how many."""
    attempt = record["attempts"][0]
    events, fourth = attempt["events"], Event._make(attempt["events"][3])
    before, after = events[:3], events[4:]
    changes = [
        {"events": [*before, fourth._replace(tokens=[fourth.tokens[0] + 1]), *after]},
        {"events": [*before, fourth._replace(text=fourth.text + "x"), *after]},
        {"events": [*before, *after]},
        {"events": [*before, fourth, fourth, *after]},
        {"events": events[:-1]},
        {"ids": [*attempt["ids"], "other"]},
        {"end": "clean"},
    ]
    spoilt = [[{**attempt, **change}] for change in changes]
    spoilt.append([attempt, {**attempt, "status": 400, "events": [], "end": "status"}])
    for attempts in spoilt:
        assert judge({**record, "attempts": attempts}, replies), "the checker missed an error"
    return len(spoilt)
