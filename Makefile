.PHONY: build generate generate-protobuf check-generated test test-quick test-go test-race test-typescript test-alternatives test-alerts test-manifests test-upgrade test-memory lint

GOLANGCI_LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF := github.com/bufbuild/buf/cmd/buf@v1.76.0

# Without CGO_ENABLED=0, Go links the C library dynamically wherever a C compiler is installed.
build:
	CGO_ENABLED=0 go build -ldflags "-X github.com/readset/readset/internal/base/version.release=$$(git describe --tags --always --dirty 2>/dev/null)" -o bin/ ./cmd/...

generate: generate-protobuf node_modules/.package-lock.json
	npm run build:embedded

# go.mod pins the versions of the two plugins.
generate-protobuf: bin/buf
	GOBIN="$(CURDIR)/bin" go install google.golang.org/protobuf/cmd/protoc-gen-go github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto
	PATH="$(CURDIR)/bin:$$PATH" go generate ./internal/cluster/wire ./internal/storage/format

# Two Go tests run npm packages, and skip that without node_modules.
test: node_modules/.package-lock.json test-go test-typescript

# The property tests draw new cases with another RAPID_SEED, and random ones with 0.
test-go test-quick test-race: export RAPID_SEED ?= 1
# The servers that tests start compare every patched result with a run.
test-go test-quick test-race test-typescript: export READSET_PATCH_CHECK_INTERVAL = 1
test-go:
	$(MAKE) -j3 $(GO_TEST_PARTS)

# The tests of released data share fixed ports and set the environment, so they run one at a time, in a process beside the others.
GO_TEST_PARTS := test-part-packages test-part-integration test-part-releases
.PHONY: $(GO_TEST_PARTS)
GO_TEST = go test -timeout 30m $(GO_TEST_FLAGS)
test-part-packages:
	$(GO_TEST) -skip '$(SKIPPED)' $$(go list ./... | grep -vE '/internal/testing/(integration$(EXCLUDED))(/|$$)')
test-part-integration:
	$(GO_TEST) -skip '^TestRelease$(if $(SKIPPED),|$(SKIPPED))' ./internal/testing/integration/...
test-part-releases:
	$(GO_TEST) -run '^TestRelease/$(RELEASE)' ./internal/testing/integration

test-quick:
	go test $$(go list ./... | grep -vE '/internal/(testing/|storage$$|server/(gateway|typescript)$$)|/cmd/|/client$$')

# The models and the simulation have no data races to find: they order all their tasks. The skipped tests count
# allocations, or need much of a timeout for TypeScript, which is about 30 times slower under the detector.
# SERIAL_JAVASCRIPT are long comparisons that use one VM at a time, on one goroutine; test-go runs them.
# Of the released data, which is tested serially, only that of the previous release is opened here.
# Reports go to files, since tests kill the nodes that they start.
SERIAL_JAVASCRIPT := Match(es)?Node|TestGeneratedPatches|TestBundleStoresALibraryOnce|TestLoopsThatKeepNothing|TestKnownIssueOversizedResult
test-race: SKIPPED := $(SERIAL_JAVASCRIPT)|DoesNotAllocate|TestWaitingForACPUIsNotRunningTime|TestDeployThatBreaksJobsLosesNone/limit_exceeded
test-race: node_modules/.package-lock.json
	rm -rf bin/races && mkdir -p bin/races
	GORACE="log_path=$(CURDIR)/bin/races/report" $(MAKE) -j3 $(GO_TEST_PARTS) \
		GO_TEST_FLAGS='-race -count 1' SKIPPED='$(SKIPPED)' EXCLUDED='|model|simulation' RELEASE=$(PREVIOUS_RELEASE); \
		status=$$?; ! grep -rh '' bin/races && exit $$status

test-typescript: node_modules/.package-lock.json
	npm test

# A separate module. Its PostgreSQL test needs initdb in PATH.
test-alternatives:
	go build -C bench/alternatives -o ../../bin/etcd go.etcd.io/etcd/server/v3
	PATH="$(CURDIR)/bin:$$PATH" go test -C bench/alternatives ./...

# Upgrades a cluster of the previous release under checked load. It needs the Git history.
PREVIOUS_RELEASE := 7038974d
test-upgrade: node_modules/.package-lock.json bin/readset-$(PREVIOUS_RELEASE)
	go test -count 1 -tags rollingupgrade ./internal/testing/integration -v -run TestRollingUpgrade -previous-binary "$(CURDIR)/bin/readset-$(PREVIOUS_RELEASE)"

# Fills processes of 1 GiB, and checks their peaks. The pools of 32 processors on four cores hold the most memory. Needs 6 GiB of it, and 10 GB of disk.
MEMORY_TEST_CORES ?= 0-3
test-memory: node_modules/.package-lock.json
	CGO_ENABLED=0 go test -count 1 -timeout 30m -tags rollingupgrade -exec 'env GOMAXPROCS=32 taskset -c $(MEMORY_TEST_CORES)' ./internal/testing/integration -v -run TestMemoryBudget

bin/readset-$(PREVIOUS_RELEASE):
	source_directory=$$(mktemp -d) && trap 'rm -rf "$$source_directory"' EXIT && git archive $(PREVIOUS_RELEASE) | tar -xC "$$source_directory" && \
		CGO_ENABLED=0 go build -C "$$source_directory" -o "$(CURDIR)/$@" ./cmd/readset

# Needs promtool, from Prometheus.
test-alerts:
	promtool test rules deploy/prometheus/alerts_test.yml

# Needs etcd, kube-apiserver and kubectl.
test-manifests:
	scripts/check-manifests.sh

# The TypeScript tests check the embedded bundles.
check-generated:
	before=$$(cat internal/*/*/*.pb.go | cksum) && $(MAKE) generate-protobuf && [ "$$before" = "$$(cat internal/*/*/*.pb.go | cksum)" ] || \
		{ echo 'the protobuf code was out of date: commit the result of "make generate"'; exit 1; }

lint: check-generated bin/golangci-lint node_modules/.package-lock.json
	bin/golangci-lint run
	cd bench/alternatives && ../../bin/golangci-lint run
	npm run lint
	npm run typecheck

bin/buf:
	GOBIN="$(CURDIR)/bin" go install $(BUF)

bin/golangci-lint:
	GOBIN="$(CURDIR)/bin" go install $(GOLANGCI_LINT)

node_modules/.package-lock.json: package.json package-lock.json
	npm ci --no-audit --no-fund
