version: "2"
run:
  build-tags: [longoutage]
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - misspell
    - nilnil
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        outside-the-tiers:
          files: ["${config-path}/client/*", "**/internal/cluster/kvclient/*", "**/internal/cluster/oracleclient/*", "**/internal/protocol/*", "!$test"]
          deny:
            - { pkg: github.com/readset/readset/internal/server, desc: this package imports nothing from inside a tier }
            - { pkg: github.com/readset/readset/internal/storage, desc: this package imports nothing from inside a tier }
  exclusions:
    presets:
      - std-error-handling
    paths:
      - node_modules
formatters:
  enable:
    - gofmt
    - goimports
