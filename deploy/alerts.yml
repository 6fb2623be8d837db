# Prometheus alert rules. docs/dashboard.md shows how to load them.
# They expect the jobs draftmesh-anchor and draftmesh-gateway. In a service of several cells, each
# target needs the labels that `draftmesh cells targets` gives it.
groups:
  - name: draftmesh
    rules:
      - alert: DraftmeshDown
        expr: max(draftmesh_serving) == 0 or absent(draftmesh_serving)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No anchor is serving, so no one gets a reply.
          action: Start the missing anchors, or repair the network between them. Replies then go on.
          runbook: docs/runbooks.md#draftmeshdown

      - alert: DraftmeshNoGateway
        expr: max(draftmesh_gateway_anchors_serving) == 0 or absent(draftmesh_gateway_anchors_serving)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No gateway is up and linked to a serving anchor.
          action: Start a gateway, or read in its log why it has no link.
          runbook: docs/runbooks.md#draftmeshnogateway

      - alert: DraftmeshCellDown
        expr: count by (cell) (up{job="draftmesh-anchor", cell=~"[0-9]+"}) unless on (cell) draftmesh_serving == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No anchor of cell {{ $labels.cell }} is serving, so its replies are paused."
          action: Start its anchors. The other cells take the new requests meanwhile.
          runbook: docs/runbooks.md#draftmeshcelldown

      - alert: DraftmeshDirectoryDown
        expr: count(up{cell="directory"}) unless on () (draftmesh_directory_ready == 1 and draftmesh_directory_whole == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The directory routes no request, so some new requests fail, and keys cannot change.
          action: Run `draftmesh status`, which says what the directory waits for.
          runbook: docs/runbooks.md#draftmeshdirectorydown

      - alert: DraftmeshSiteDown
        expr: max by (site) (up{job="draftmesh-anchor", site!=""}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No machine at {{ $labels.site }} answers."
          action: Take its gateways out of the load balancer, and restart nothing elsewhere.
          runbook: docs/runbooks.md#draftmeshsitedown

      - alert: DraftmeshLedgerAlarm
        expr: sum by (cell) (increase(draftmesh_ledger_alarms_total[15m])) > 0
        labels: { severity: critical }
        annotations:
          summary: The ledger refused tokens that only a faulty anchor could have sent.
          action: The anchors' logs name it. Stop it, check its model file and its memory, and report this.
          runbook: docs/runbooks.md#draftmeshledgeralarm

      - alert: DraftmeshLedgerSplit
        expr: draftmesh_ledger_rivals > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has met anchors that hold another ledger of this cluster."
          action: Run `draftmesh anchors choose` with the number of an anchor whose ledger you want to keep.
          runbook: docs/runbooks.md#draftmeshledgersplit

      - alert: DraftmeshNodeDown
        expr: up{job=~"draftmesh-(anchor|gateway)"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Start it again. Of three anchors, only one may be away.
          runbook: docs/runbooks.md#draftmeshnodedown

      - alert: DraftmeshAnchorNotServing
        expr: >-
          (draftmesh_serving == 0 or draftmesh_witness_ready == 0 or draftmesh_directory_ready == 0)
          and on (cell) (draftmesh_serving == 1 or draftmesh_directory_ready == 1)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is running, but is drained, cut off or unable to catch up."
          action: Resume it if it was drained. If not, read its log. After a restart a voter must hear from every other voter.
          runbook: docs/runbooks.md#draftmeshanchornotserving

      - alert: DraftmeshGatewayCutOff
        expr: draftmesh_gateway_anchors_serving < on () group_left () sum(draftmesh_serving)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach every serving anchor."
          action: Its log says why. Check its list of anchors, its secrets and the firewall.
          runbook: docs/runbooks.md#draftmeshgatewaycutoff

      - alert: DraftmeshFrequentElections
        expr: max by (cell) (changes(draftmesh_ledger_term[15m])) > 3
        labels: { severity: warning }
        annotations:
          summary: The ledger keeps changing its leader, and each change pauses every reply.
          action: Look for an anchor that is short of processor time, or a link that loses packets.
          runbook: docs/runbooks.md#draftmeshfrequentelections

      - alert: DraftmeshSlowDisk
        expr: histogram_quantile(0.99, rate(draftmesh_ledger_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is slow to sync its ledger, and tokens wait for that."
          action: Give its data folder a solid-state disk of its own.
          runbook: docs/runbooks.md#draftmeshslowdisk

      - alert: DraftmeshSlowAnchor
        expr: draftmesh_slowness >= 1.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is much slower than the fastest anchor, so it gets less work."
          action: Look for other work on it, swapping or overheating. Silence this for a server that is simply older.
          runbook: docs/runbooks.md#draftmeshslowanchor

      - alert: DraftmeshFull
        expr: sum by (cell) (rate(draftmesh_ledger_refusals_total{reason="full"}[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Requests are being refused for want of room.
          action: Look for a caller that floods the service, or add capacity.
          runbook: docs/runbooks.md#draftmeshfull

      - alert: DraftmeshSlowFirstToken
        expr: histogram_quantile(0.9, sum by (le) (rate(vllm:time_to_first_token_seconds_bucket[5m]))) > 5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: One reply in ten takes more than five seconds to begin.
          action: See on the dashboard whether the anchors' time goes on prompts.
          runbook: docs/runbooks.md#draftmeshslowfirsttoken

      - alert: DraftmeshNoUsefulPeers
        expr: sum(draftmesh_peers{state=~"idle|drafting"}) == 0 and sum(vllm:num_requests_running) > 0
        for: 30m
        labels: { severity: info }
        annotations:
          summary: Replies are being written with no peer's help. They are slower, and no less right.
          action: Nothing, if the terminals are switched off. Otherwise a peer's log says why it cannot join.
          runbook: docs/runbooks.md#draftmeshnousefulpeers

      - alert: DraftmeshManyPeersQuarantined
        expr: sum(draftmesh_peers{state="quarantined"}) / sum(draftmesh_peers) > 0.5
        for: 15m
        labels: { severity: info }
        annotations:
          summary: Most peers are quarantined.
          action: The dashboard gives each one's reason. Many rejected drafts suggest the wrong draft model.
          runbook: docs/runbooks.md#draftmeshmanypeersquarantined
