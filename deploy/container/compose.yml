# One server: an anchor and a gateway. Every server has this same file, and so does the witness, which
# starts only `anchor`. See docs/containers.md.

x-node: &node
  image: localhost/draftmesh:latest
  # The servers and the terminals reach each other by the hosts' names, and limits apply to each
  # patron's own address, which a published port may hide.
  network_mode: host
  init: true
  read_only: true
  cap_drop: [ALL]
  security_opt: [no-new-privileges]
  # A core dump would put patrons' text on the disk.
  ulimits: { nofile: 65536, core: 0 }
  logging: { driver: json-file, options: { max-size: 100m } }
  # A service fails until `init` or `join` has written its settings, and is then started again.
  restart: unless-stopped

services:
  anchor:
    <<: *node
    command: [anchor, --config, /etc/draftmesh/draftmesh.toml, --shared-memory, /kv-copies]
    # Time to hand its streams to the other anchors.
    stop_grace_period: 30s
    volumes:
      - settings:/etc/draftmesh
      - models:/var/lib/draftmesh-models
      - ledger:/var/lib/draftmesh
      # Copies of KV blocks are kept here, so that they outlive a crash. A container's own /dev/shm
      # would not do: it holds only 64 MB, and is emptied at every restart.
      - /dev/shm/draftmesh:/kv-copies
      # The daily totals begin a new day at the host's midnight.
      - /etc/localtime:/etc/localtime:ro

  gateway:
    <<: *node
    command: [gateway, --config, /etc/draftmesh/draftmesh.toml]
    # Not the anchor's user, who alone can read anchor.pem, but in the secrets folder's group.
    user: "65532:0"
    depends_on: [permissions]
    # It serves running replies to their ends, and exits by itself if they stall. This is only a last resort.
    stop_grace_period: 1h
    # An embedding model is downloaded to here.
    environment: { HF_HOME: /var/lib/draftmesh-gateway }
    volumes:
      - settings:/etc/draftmesh
      - embedding-model:/var/lib/draftmesh-gateway

  # Opens a secrets folder of an earlier release to the gateway's group. The folder is made sticky, so
  # that the gateway can replace none of the anchor's files. That also marks this as done.
  permissions:
    <<: *node
    restart: "no"
    entrypoint: [sh, -c]
    command:
      - >-
        cd /etc/draftmesh/secrets && find . -maxdepth 0 ! -perm -1000 -exec chmod g+r gateway.pem ';'
        -exec chmod g+rwx,+t . ';' || true
    volumes:
      - settings:/etc/draftmesh

  # The operator's commands, such as `docker compose run --rm draftmesh doctor`. They see the folder
  # that holds this file as their working folder, and `backup` writes there.
  draftmesh:
    image: localhost/draftmesh:latest
    profiles: [commands]
    network_mode: host
    init: true
    working_dir: /here
    volumes:
      - settings:/etc/draftmesh
      - models:/var/lib/draftmesh-models
      - ledger:/var/lib/draftmesh
      - .:/here

volumes:
  settings:
  models:
  ledger:
  embedding-model:
