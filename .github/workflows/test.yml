name: test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    runs-on: ubuntu-latest
    # scripts/test installs Debian's packages. Ubuntu's Chromium is a snap.
    container: debian:12
    timeout-minutes: 120
    steps:
      - run: apt-get update && apt-get install -y git
      - uses: actions/checkout@v4
      - run: scripts/test
