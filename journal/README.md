# Bugs

Each file says who found the bug, its cause, its fix and its test. The other files of this directory record design decisions.
The [README](../docs/known-issues.md) lists what is open.
- [A resumed import skipped rows that an operator had undone](bugs/abandoned-import-skips-rows.md)
- [Canceled uploads of the Go client starved its other calls](bugs/abandoned-uploads-starve-calls.md)
- [An aborted call reports no effect, and another with its request id commits](bugs/abort-of-shared-request-id.md)
- [A drained node became active after a swap of addresses](bugs/address-swap-erases-drain.md)
- [`advance` to a future timestamp was never answered](bugs/advance-future-timestamp.md)
- [Stores whose addresses had all changed never found each other](bugs/all-addresses-change.md)
- [One anonymous client kept the others of its address waiting](bugs/anonymous-clients-share-a-queue.md)
- [`localeCompare` sorted by Unicode 6.2](bugs/apostrophe-collation.md)
- [An assignment before `const` threw a `TypeError`](bugs/assignment-before-const.md)
- [Requests to a completed async generator never settled](bugs/async-generator-queue.md)
- [`return()` through `yield*` left the inner iterator open](bugs/async-yield-star.md)
- [A burst of `authenticate` lines held gigabytes](bugs/authenticate-burst-memory.md)
- [One user's `authenticate` lines stalled other users](bugs/authenticate-burst-stalls-others.md)
- [Back failed a mutation from a visibilitychange listener](bugs/back-fails-listener-mutation.md)
- [A backfill followed the rows that writers appended](bugs/backfill-never-ends.md)
- [A cluster with many regions could not be backed up](bugs/backup-fails-with-many-regions.md)
- [`BigInt.asUintN` returned negative values](bugs/bigint-as-uint.md)
- [A comparison of a negative bigint and a negative float was reversed](bugs/bigint-comparison.md)
- [A function in a block assigned to a later `let`](bugs/block-function-before-let.md)
- [A storage operation that never returned blocked every mutation](bugs/blocked-storage-hang.md)
- [A busy Go client did not recover from one stall](bugs/busy-go-client-loops-stale.md)
- [On Node.js 22 and later, a result could lose a U+FEFF, and later deltas corrupted it](bugs/byte-order-mark-dropped.md)
- [A mutation made before the first token committed as the next user](bugs/cached-mutation-runs-as-next-user.md)
- [A page that is cached while it creates the database blocks later pages](bugs/cached-page-blocks-database.md)
- [A page restored only part of its tab's stored mutations](bugs/cached-page-keeps-locks.md)
- [A cached page kept a user who had signed out](bugs/cached-page-keeps-user.md)
- [After Back while offline, the pending list omitted stored mutations](bugs/cached-page-omits-pending.md)
- [A cached page's last token undoes a sign-out](bugs/cached-token-undoes-sign-out.md)
- [A cancelled rollback became current after a TypeScript deploy through a server of 9c81c87](bugs/cancelled-rollback-returns.md)
- [Cancellations postponed the takeover of a dead server's jobs](bugs/cancels-postpone-job-takeover.md)
- [A starting server needs the region of the catalog](bugs/catalog-region-blocks-new-servers.md)
- [A catalog test waited for a feed update that never came](bugs/catalog-test-waits-for-feed.md)
- [A changed recurring job skipped the occurrence during a restart](bugs/changed-schedule-skips-occurrence.md)
- [`chaos` put a majority in one zone, and then failed that zone](bugs/chaos-moves-a-majority-into-one-zone.md)
- [Chromium delays WebSockets after an outage](bugs/chromium-delays-dials.md)
- [A cleared storage dropped the queue of a running client](bugs/cleared-storage-drops-live-queue.md)
- [A short step of the clocks expired every request](bugs/clock-step-expires-all-requests.md)
- [No server took over a backfill after clocks were set back](bugs/clock-step-stalls-deploy-takeover.md)
- [Copies of a running cluster's directories stopped the original for good](bugs/clone-stops-original.md)
- [After a crash soon after two address changes, a majority served nothing](bugs/cluster-info-not-synced.md)
- [A cold query never finished if storage was over 400 ms away](bugs/cold-query-on-long-round-trip.md)
- [Frequent changes of leader stopped the collection of versions](bugs/collection-restarts-with-leader.md)
- [A commit during a run was late without a stale notice](bugs/commit-during-run-late-without-stale.md)
- [A committed mutation was reported as rejected](bugs/committed-mutation-reported-rejected.md)
- [Two backups to one location both succeeded](bugs/concurrent-backups-overwrite.md)
- [Two `cluster init` commands made two clusters](bugs/concurrent-init-splits-cluster.md)
- [The confirmation of a restored mutation was not stored](bugs/confirmed-queue-deleted-without-locks.md)
- [The adaptive snapshot rate was removed without a replacement](bugs/constant-snapshot-rate.md)
- [A region in joint consensus elected no leader on current copies](bugs/copied-cluster-during-moves.md)
- [Two copies at new addresses waited for each other](bugs/copies-at-new-addresses.md)
- [A store that was copied after a downgrade was refused as corrupt](bugs/copy-after-rollback-refused.md)
- [A copy waited for a decommissioned node](bugs/copy-waits-for-decommissioned-node.md)
- [Mutations were refused after a wrong clock was corrected](bugs/corrected-clock-refused.md)
- [The exit for a corrupt file did not name it](bugs/corrupt-log-not-named.md)
- [A test of power losses deadlocked](bugs/crash-clone-deadlock.md)
- [A stepped range of weekdays counted Sunday twice](bugs/cron-counts-sunday-twice.md)
- [A cron job lost runs when daylight saving began](bugs/cron-skips-dst-day.md)
- [A single replica opened a truncated write-ahead log](bugs/damaged-dev-sweep.md)
- [Each kind of damage to each file of a node](bugs/damaged-file-sweep.md)
- [The dashboard ran a mutation twice](bugs/dashboard-mutation-runs-twice.md)
- [The table browser's Previous skipped rows after inserts](bugs/dashboard-previous-skips-rows.md)
- [A Go upgrade whose server died in its last step kept failing writes](bugs/dead-go-upgrade-stays-enforced.md)
- [`node decommission` counted a dead node as remaining](bugs/decommission-counts-dead-node.md)
- [`node decommission` approved a node that had rejoined as a new store](bugs/decommission-reports-replaced-store.md)
- [Default values and the body used separate copies of a parameter](bugs/default-parameter.md)
- [Listeners that defer their work start the next stale state (open)](bugs/deferred-listeners-loop-stale.md)
- [An aborted lock in the job queue put the only server on standby](bugs/deferred-lock-causes-standby.md)
- [A Go server that is delayed before its first write replaces a later build of 9c81c87](bugs/delayed-first-write-replaces-later-old-version.md)
- [Delayed copies of requests for intents stopped a server's change feed](bugs/delayed-poll-stops-feed.md)
- [A deploy whose reply was lost took effect twice](bugs/deploy-applied-twice.md)
- [A deploy during a storage outage failed with `internal`](bugs/deploy-during-outage-internal.md)
- [A deploy during a run was late without a stale notice](bugs/deploy-during-run-late-without-stale.md)
- [A deploy stopped all calls while the servers loaded its bundle](bugs/deploy-stalls-all-servers.md)
- [A delayed reply dated a deploy before its command began](bugs/deploy-start-backdated.md)
- [After a deploy, a query waited for a lost region that only its old code read](bugs/deploy-waits-for-old-read-set.md)
- [Deploys made a recurring job skip occurrences](bugs/deploys-skip-recurring-job.md)
- [A deposed leader without followers kept its region unavailable for good](bugs/deposed-leader-blocks-election.md)
- [A deposed leader denied a committed request](bugs/deposed-leader-denies-committed-request.md)
- [A server at its limit of open files answered nobody](bugs/descriptors-run-out.md)
- [`readset dev` answered before it had deployed its app](bugs/dev-ready-before-deploy.md)
- [A dial error outlasted the next delivery](bugs/dial-error-outlasts-delivery.md)
- [A drain counted a voter whose disk had stalled](bugs/drain-counts-stalled-disk.md)
- [Draining a leader removed the pins of its regions](bugs/drain-removes-pin.md)
- [`node drain` succeeded while another node was dead](bugs/drain-with-dead-node.md)
- [A move made a drained node a voter](bugs/drained-learner-becomes-voter.md)
- [A drained voter kept a region from regaining its zone spread](bugs/drained-voter-blocks-zone-spread.md)
- [A dropped index in a lost region delayed every deploy](bugs/dropped-index-delays-deploys.md)
- [An earlier TypeScript deploy replaced a pending Go upgrade](bugs/earlier-deploy-ends-go-upgrade.md)
- [A delayed deploy replaced a later one](bugs/earlier-deploy-replaces-later.md)
- [An election waited for its backoff after lost votes](bugs/election-waits-after-lost-votes.md)
- [A cluster captured empty nodes through a retired address](bugs/empty-node-joins-unlisted-cluster.md)
- [`cluster up` and `dev` did not restart after an early power loss](bugs/empty-secret-after-power-loss.md)
- [An empty node that was its own only seed was never rebuilt](bugs/empty-seed-never-rejoins.md)
- [The second of two equal files resumed the import of the first](bugs/equal-file-resumes-another-run.md)
- [Equal groups ran their members separately](bugs/equal-groups-rerun-separately.md)
- [A query got the failure of a run from before an acknowledged commit](bugs/error-from-older-snapshot.md)
- [Errors of the table API showed stored data to any caller](bugs/error-message-quotes-stored-value.md)
- [Functions that call `eval` used the wrong variable](bugs/eval-variables.md)
- [A graceful restart closed an `EventSource` for good](bugs/event-source-closed-by-refusal.md)
- [The header of an event stream was outside the memory budget](bugs/event-stream-header-uncharged.md)
- [A server that was cut off from storage kept its event streams](bugs/event-stream-on-isolated-server.md)
- [A lock in doubt on an evicted key delayed the pushes of other keys](bugs/evicted-lock-blocks-herd.md)
- [Expired derived ids dropped a queue at a restart](bugs/expired-derived-ids-drop-queue.md)
- [The alert for expired requests missed ids over a day old](bugs/expired-requests-alert-is-silent.md)
- [One lock in doubt stopped the rescue of a healthy table](bugs/export-blocked-by-lost-region.md)
- [A finished export was gone after a power loss](bugs/export-lost-at-power-loss.md)
- [An export beside a lost region can lack a commit and have later ones](bugs/export-omits-earlier-commit.md)
- [An export replaced a file that appeared while it ran](bugs/export-overwrites-without-force.md)
- [An export beside a lost region held half of a wide transaction](bugs/export-splits-wide-transaction.md)
- [A CSV export did not mark decimal text that a spreadsheet alters](bugs/export-unmarked-numbers.md)
- [A client did not try the only healthy server after it lost its connection there](bugs/failback-omits-lost-server.md)
- [`mobile-clients` counted the returns from earlier faults](bugs/failbacks-counted-as-reconnects.md)
- [A server did not start while its identity provider was down](bugs/failed-discovery-ends-server.md)
- [A storage that began to fail blocked the queue](bugs/failed-storage-blocks-queue.md)
- [A filter missed rows without a field named `constructor`](bugs/filter-reads-inherited-property.md)
- [A request committed after its retry had got a final error](bugs/final-error-then-commit.md)
- [A new paginated list waited for the reply to an optimistic mutation](bugs/first-page-waits-for-reply.md)
- [The loss of the first segment of the write-ahead log went unnoticed](bugs/first-segment.md)
- [Import and export ignored the first signal while a pipe blocked](bugs/first-signal-ignored.md)
- [Mutations are not stored while the first `getToken` hangs](bugs/first-token-delays-storing.md)
- [One node with another cluster's disk captured servers](bugs/foreign-disk-captures-servers.md)
- [A frozen array was refused as a composite key](bugs/frozen-composite-key.md)
- [A frozen tab blocked the mutations of other tabs](bugs/frozen-tab-blocks-mutations.md)
- [With a full storage, a disconnect deleted a queue unsent](bugs/full-storage-disconnect-drops-queue.md)
- [A full storage kept the last user after a sign-out](bugs/full-storage-keeps-last-user.md)
- [On a full storage, a reload after a brief connection loses stored mutations](bugs/full-storage-reload-loses-queue.md)
- [With a full storage, two tabs ran one queue twice](bugs/full-storage-runs-twice.md)
- [A function declared in one `case` was missing in another](bugs/function-in-switch.md)
- [`GET /v1/function` reported an outage as a defect](bugs/function-lookup-internal-error.md)
- [`Function.prototype.toString` omitted the source](bugs/function-source.md)
- [`for await` did not await `return()`](bugs/generator-close.md)
- [Some Go arguments were not checked](bugs/go-arguments-unchecked.md)
- [A cached token expired during a download in the Go client](bugs/go-cached-token-in-download.md)
- [A `json.Number` read back as another number](bugs/go-decimal-rounded.md)
- [An embedded struct of an unexported type was not stored](bugs/go-embedded-field-not-stored.md)
- [The error of a Go write quoted the value](bugs/go-encoding-error-quotes-value.md)
- [`Get` refused a `readset.Key`](bugs/go-key-refused.md)
- [A narrower Go argument was not a breaking change](bugs/go-narrower-argument-accepted.md)
- [The Go client took a token with a numeric `jti` for another user](bugs/go-numeric-jti.md)
- [The Go client sent a queued mutation as the next user](bugs/go-queued-mutation-changes-user.md)
- [A Go client with slow callbacks on a long path never recovered](bugs/go-recovery-batches-overlap.md)
- [A Go upgrade could redefine a table of the TypeScript bundle](bugs/go-redefines-shared-table.md)
- [A Go version that never ran could replace a later one](bugs/go-replaced-upgrade-returns.md)
- [`--rollback` did not cancel a Go upgrade in progress](bugs/go-rollback-during-backfill.md)
- [A string type with only `UnmarshalText` was not decoded by it](bugs/go-text-unmarshaler-skipped.md)
- [A Go upgrade could stop all TypeScript functions](bugs/go-upgrade-stops-typescript.md)
- [A Go version that ended while it loaded the bundle replaced a later one](bugs/go-version-ends-in-bundle-load.md)
- [Two Go builds ran under one version](bugs/go-version-of-another-executable.md)
- [A Go version that was replaced 101 upgrades ago became current again](bugs/go-version-returns-after-101-upgrades.md)
- [A mutation in a group was answered after 10 s](bugs/group-outlasts-deadline.md)
- [A delay that grew gradually left results current on a quiet socket](bugs/growing-delay-not-stale.md)
- [A leader handed over to a follower that was behind](bugs/handover-to-lagging-follower.md)
- [`HEAD /v1/subscribe` leaked a subscription](bugs/head-subscribe-leak.md)
- [The header limit was reported in plain text](bugs/header-limit-plain-text.md)
- [`status` was healthy right after a disk was erased](bugs/healthy-after-disk-replacement.md)
- [A replica that awaited its snapshot counted as a voter](bugs/healthy-while-replicas-lag.md)
- [`status` was healthy with two voters of a region in one zone](bugs/healthy-without-zone-spread.md)
- [A periodic heartbeat answered a Go client's first ping](bugs/heartbeat-answers-first-ping.md)
- [A periodic heartbeat made updates behind a slow callback count as current](bugs/heartbeat-ends-late-state.md)
- [A large personalized herd missed the 2 s bound while processors were idle](bugs/herd-misses-two-seconds.md)
- [The passes of a herd accumulated, and hid changes without a stale notice](bugs/herd-passes-accumulate.md)
- [The re-runs of a herd starved under continuous writes](bugs/herd-starves-under-writes.md)
- [A hidden React component reappeared with the previous user's data](bugs/hidden-component-shows-previous-user.md)
- [A hidden tab takes over a closed tab's queue late](bugs/hidden-tab-takes-over-late.md)
- [The goodput of a hot row collapsed under 1,200 writers](bugs/hot-key-collapses.md)
- [Two hot regions can keep one leader while a store leads none](bugs/hot-leaders-local-optimum.md)
- [Hydration used the live connection state](bugs/hydration-uses-live-state.md)
- [Idle stores pinged the system leader, and a test had been eased for it](bugs/idle-pings.md)
- [Sockets without a request kept health checks out](bugs/idle-sockets-fill-reserve.md)
- [The branches of an `if` shared a scope](bugs/if-branch-scope.md)
- [`--ignore-column Note` also dropped the field `note`](bugs/ignore-column-drops-field.md)
- [Some failures of the engine were retried without end, or panicked](bugs/ignored-engine-errors.md)
- [One caller's sockets could make a server shed all other clients](bugs/ignored-pings-shed-clients.md)
- [An import altered text without an error](bugs/import-alters-text.md)
- [An import batch committed twice](bugs/import-batch-applied-twice.md)
- [An import piped to `head -1` kept its progress](bugs/import-dies-within-its-summary.md)
- [An import merged its own rows after a deploy changed the primary key](bugs/import-loses-rows-after-key-change.md)
- [`cluster init` created a second cluster beside moved disks](bugs/init-beside-moved-disks.md)
- [A new cluster did not form while two of five seeds were silent](bugs/init-with-silent-minority-never-forms.md)
- [The repetition of an import that was killed at its end undid writes](bugs/interrupted-finish-undoes-writes.md)
- [An interrupted import could not be repeated](bugs/interrupted-import-cannot-resume.md)
- [A batch committed after its import had ended](bugs/interrupted-import-commits-later.md)
- [A time with the offset +24:00 was stored](bugs/invalid-time-offset-breaks-queries.md)
- [A chain of iterators overflowed the Go stack](bugs/iterator-chain-crash.md)
- [A job that was canceled during an unfinished restore ran](bugs/job-commands-during-restore.md)
- [A standby took over the jobs after up to 3 s](bugs/job-takeover-late.md)
- [Jobs that waited for a lost region stopped all jobs](bugs/jobs-blocked-by-lost-region.md)
- [`READSET_JOIN` overrode `--url` and `--data-dir`](bugs/join-variable-overrides-argument.md)
- [Some key rotations of a provider were not followed](bugs/key-rotation-not-followed.md)
- [A token waited for a second fetch of a key that had arrived](bugs/known-key-refused.md)
- [A labeled function caused a `SyntaxError`](bugs/labeled-function.md)
- [A copy that missed a move waited for a deleted replica](bugs/lagging-copy-after-move-has-no-leader.md)
- [Overlapping large commits kept a region from splitting](bugs/large-commits-prevent-split.md)
- [Some large integers were stored as other integers](bugs/large-integer-rounded.md)
- [A result that was too large for a moment ended its subscription](bugs/large-result-ends-subscription.md)
- [A large value on slow links caused elections](bugs/large-value-on-slow-link.md)
- [A late batch undid writes after the import of an edited file](bugs/late-batch-undoes-next-import.md)
- [A copy that started late waited for a discarded copy](bugs/late-copy-waits-for-discarded-copy.md)
- [A mutation that could not be stored ran after a later one](bugs/late-key-reorders-queue.md)
- [Results were late without a stale notice](bugs/late-result-without-stale.md)
- [A subscription without a first result could wait 3 s for its stale notice](bugs/late-stale-before-first-result.md)
- [A closed client's late write made a mutation run twice](bugs/late-write-after-close-runs-twice.md)
- [A new subscription first showed a value without an acknowledged commit](bugs/later-subscription-misses-commit.md)
- [Moving a leader kept a region in two zones for ten minutes](bugs/leader-move-blocks-zone-spread.md)
- [Followers had no check of a leader on a live store](bugs/leader-without-progress.md)
- [`mobile-clients` saturated the thread that delays its packets](bugs/link-model-saturates.md)
- [A server whose link is slower than the feed does not catch up](bugs/link-slower-than-feed.md)
- [`loadMore` postponed the stale mark of held-back pages](bugs/load-more-delays-stale.md)
- [`loadMore` undid the update of a mutation in flight](bugs/load-more-drops-optimistic-update.md)
- [`loadMore` restarted the server's stale timer](bugs/load-more-restarts-server-timer.md)
- [`loadMore` took its cursor from an optimistic update](bugs/load-more-uses-optimistic-cursor.md)
- [A subscription's timestamp fell to 0 after `setAuth`](bugs/loading-state-resets-timestamp.md)
- [A sort of long strings with `localeCompare` timed out](bugs/locale-sort-times-out.md)
- [Runs that waited for a lock in doubt exhausted the server](bugs/lock-in-doubt-exhausts-server.md)
- [A lock in doubt kept a healthy region from splitting](bugs/lock-in-doubt-prevents-split.md)
- [One lock in doubt stopped collection in a healthy region](bugs/lock-in-doubt-stops-collection.md)
- [Waiters for a lock in doubt blocked another server's mutations](bugs/lock-waiters-block-mutations.md)
- [One bit in a chunk header ended a Pebble log early](bugs/log-number-bit-flip.md)
- [A long backup of a busy cluster always failed](bugs/long-backup-fails-under-load.md)
- [A query with over 10 s of storage reads got neither a result nor an error](bugs/long-cold-query-never-finishes.md)
- [A download of over 40 s was dropped as silent](bugs/long-download-dropped.md)
- [One user's long first run blocked the other users of a query](bugs/long-run-blocks-other-users.md)
- [Validation outlasted the timeout of its locks](bugs/long-validation-times-out.md)
- [A closure in a loop saw the next iteration's variable](bugs/loop-closure.md)
- [The runbook for a lost majority brought back deleted rows](bugs/lost-majority-runbook-restores-deleted-rows.md)
- [A lost region of the job queue stopped all later jobs](bugs/lost-queue-region-stops-jobs.md)
- [A lost region prolonged the stale marks of a Go client's other subscriptions](bugs/lost-region-delays-go-recovery.md)
- [One lost region turned off read-ahead for all keys](bugs/lost-region-disables-read-ahead.md)
- [A lost region of request records stalls mutations of other keys](bugs/lost-request-region.md)
- [`Date` did not read a timestamp with a lowercase `t` or `z`](bugs/lowercase-timestamp.md)
- [A damaged MANIFEST dropped flushed rows](bugs/manifest-bit-flip.md)
- [Without its manifest marker a node deleted its tables and kept its store id](bugs/missing-manifest-marker.md)
- [A missing or shortened Pebble log left a gap in the rows](bugs/missing-pebble-log.md)
- [One file was read with both decimal separators](bugs/mixed-decimal-separators.md)
- [After a storage outage, clients of an isolated server wait over 3 s beside a working one (open)](bugs/move-waits-after-outage.md)
- [Balancing undid `region move` after a change of leader](bugs/moved-region-loses-pin.md)
- [After a zone's isolation, each moving client dialed every server](bugs/moves-dial-every-server.md)
- [A mutation made just before pageshow committed as the previous user](bugs/mutation-before-pageshow.md)
- [A mutation failed for good on data that an acknowledged commit had replaced](bugs/mutation-error-from-older-snapshot.md)
- [An attempt of a mutation took far longer than 10 s](bugs/mutation-outlasts-its-timeout.md)
- [A mutation waited for a locked key that only old data led to](bugs/mutation-waits-for-replaced-key.md)
- [Invalid UTF-8 in a nested Go string was replaced](bugs/nested-invalid-unicode.md)
- [A Go upgrade did not check values whose type kept its name](bugs/nested-struct-unchecked.md)
- [Results that waited in a proxy or a router counted as current](bugs/network-backlog-not-stale.md)
- [The client after `close()` overtook the stored queue](bugs/next-client-overtakes-queue.md)
- [In Node, a group above 100 MiB never arrived](bugs/node-large-group-livelock.md)
- [A Node.js process loses its queued mutations when it ends (open)](bugs/node-queue-in-memory.md)
- [A queue from an offline start was deleted after a restart](bugs/offline-queue-deleted-after-restart.md)
- [A retry ran again after the restore of a version 1 backup](bugs/old-backup-retry-runs-twice.md)
- [A client of 9c81c87 repeated its own mutation after a newer client had sent it](bugs/old-client-repeats-claimed-record.md)
- [An empty node ended the wait of an old copy](bugs/old-copy-with-unmounted-witness.md)
- [Text in an older CSV export was imported as a number](bugs/old-csv-export-changes-text.md)
- [A deploy through a server of 9c81c87 erased a recorded Go version](bugs/old-deploy-erases-go-version.md)
- [An old copy of a store voted while its only witness was down](bugs/old-disk.md)
- [A job of release 9c81c87 failed after the upgrade of an unchanged Go app](bugs/old-job-arguments-refused.md)
- [An unchanged Go app missed rows whose key has a normalizing `UnmarshalText`](bugs/old-key-unreachable-after-upgrade.md)
- [After a partition, an old label ended `stale` for up to 240 ms](bugs/old-label-ends-stale-after-partition.md)
- [A lock in doubt delayed the pushes of other keys once it was 10 s old](bugs/old-lock-blocks-herd.md)
- [A node on its disk from before a restore made servers hang](bugs/old-node-returns-after-restore.md)
- [A paginated list showed its old rows under a later label](bugs/old-pages-under-later-label.md)
- [A request id older than `--request-retention` still ran](bugs/old-request-id-runs.md)
- [`--rollback` on a binary of 9c81c87 cannot end the pause of an upgrade](bugs/old-rollback-cannot-end-pause.md)
- [A rollback between two builds of 9c81c87 let a refused Go version become current](bugs/old-rollback-revives-refused-go-version.md)
- [The second Go upgrade checked no rows if an old server finished the first](bugs/old-server-disables-upgrade-check.md)
- [A tab of 9c81c87 dropped a mutation that a newer tab had stored](bugs/old-tab-drops-new-record.md)
- [A commit that arrived after a newer one was late without a stale notice](bugs/older-commit-loses-its-age.md)
- [A pinned value from before an outage was shown as current](bugs/optimistic-pin-clears-stale.md)
- [An optimistic update was applied over its own commit](bugs/optimistic-update-shown-twice.md)
- [Without Web Locks, another tab overtakes a mutation that is only in memory (open)](bugs/other-tab-overtakes-unstored-mutation.md)
- [An outdated result ended `stale` until the next check](bugs/outdated-result-ends-stale.md)
- [A token with an `nbf` of 1e19 was accepted](bugs/overflowing-not-before.md)
- [A result that could never fit made its client reconnect without end](bugs/oversized-reply-reconnects-forever.md)
- [`loadMore` in an outage cleared `isStale` and froze optimistic updates](bugs/paginated-load-more-state.md)
- [A paginated list showed duplicates after its order flipped](bugs/pagination-order-change.md)
- [A paginated list stayed failed after a deploy was rolled back](bugs/paginator-ends-after-rollback.md)
- [A patch with a class instance wrote nothing](bugs/patch-ignores-getters.md)
- [The delay of a re-run and the silence of its server add up](bugs/pause-adds-to-server-delay.md)
- [A server of the current Go version exited with "a later deploy replaced this one"](bugs/paused-peer-exits-after-typescript-deploy.md)
- [Damage near the end of Pebble's log rolled a replica back](bugs/pebble-log-bit-flip.md)
- [A failed deploy of an index stopped the inserts into an available table](bugs/pending-index-blocks-table.md)
- [A reload on plain HTTP lost the queue](bugs/plain-http-queue-in-memory.md)
- [A test of the VM pool failed by chance](bugs/pool-test-depends-on-chance.md)
- [54 powers of two print with an extra digit (open)](bugs/power-of-two-digits.md)
- [Prefetched rows counted against the read limit](bugs/prefetch-counts-against-read-limit.md)
- [A run waited for a lock on a key that it had only prefetched](bugs/prefetch-waits-for-unread-lock.md)
- [The cancellation of presumed mutations was lost](bugs/presumed-cancellation-is-lost.md)
- [The only client of an isolated server can stay for seconds if another server is isolated too](bugs/probe-repeats-isolated-server.md)
- [Keys that were fetched over plain HTTP verified tokens](bugs/provider-keys-redirect-to-http.md)
- [Compilation took quadratic time](bugs/quadratic-compilation.md)
- [A one-shot query over HTTP got the final error of another caller's older run](bugs/query-gets-failure-of-older-run.md)
- [Tests in virtual time could crash under the race detector](bugs/race-detector-crashes-on-due-timers.md)
- [Inserts starved a mutation that read a range up to `Date.now()`](bugs/range-until-now-starves.md)
- [A readiness check delayed the exit of a stopped server](bugs/readiness-check-delays-exit.md)
- [The callbacks that ended a stale state started the next one](bugs/recovery-callbacks-loop-stale.md)
- [A recurring job ran twice after a pause that began with its run](bugs/recurring-job-runs-twice-after-pause.md)
- [Recurring jobs kept their old schedules for a second after a deploy](bugs/recurring-jobs-follow-deploy-late.md)
- [A lost queue region stopped all recurring jobs that a deploy changed](bugs/recurring-jobs-share-an-update.md)
- [One recurring run in doubt stopped all recurring jobs](bugs/recurring-run-in-doubt-stops-others.md)
- [After a restore, the retry of a committed mutation got `not_found`](bugs/refusal-hides-restored-commit.md)
- [A refused request for changes was repeated every 25 ms](bugs/refused-fetch-no-backoff.md)
- [Each start of a refused Go upgrade paused the running servers](bugs/refused-go-upgrade-pauses-servers.md)
- [A refused Go version retired one that started earlier](bugs/refused-go-version-retires-earlier.md)
- [The restarts of a refused Go server canceled TypeScript deploys](bugs/refused-restart-cancels-deploy.md)
- [Restarts of a refused Go build ended the pause of the corrected one](bugs/refused-restarts-block-go-upgrade.md)
- [A refused `--rollback` let a plain restart replace a later Go version](bugs/refused-rollback-reorders-go-versions.md)
- [A refused first Go upgrade from a97cea8 leaves no server](bugs/refused-upgrade-from-a97cea8-leaves-no-server.md)
- [`region list` omitted regions without saying so](bugs/region-list-omits-regions.md)
- [After a reload, another user's first token did not cancel presumed mutations](bugs/reload-hides-other-users-token.md)
- [The scenario `removed-leader` missed its setup in 1% of seeds](bugs/removed-leader-setup.md)
- [A repair did not end under sustained writes](bugs/repair-never-ends-under-writes.md)
- [The advised repetition of `import --restart` undid writes](bugs/repeated-restart-undoes-writes.md)
- [A second `setAuth` while offline turned the stored queue off](bugs/repeated-set-auth-loses-queue.md)
- [The repetition of a failed sign-out removed a later sign-in](bugs/repeated-sign-out-removes-sign-in.md)
- [Repeating an interrupted import from standard input duplicated rows](bugs/repeated-stdin-import.md)
- [Replacing an expired derived id ran a mutation twice](bugs/replaced-derived-id-runs-twice.md)
- [After Back, a stored mutation of the only user fails](bugs/replaced-get-token-fails-mutation.md)
- [A replaced machine returned, and fought its successor](bugs/replaced-machine-returns.md)
- [Replies kept a connection's updates from being sent](bugs/replies-starve-updates.md)
- [A region of request records never split by size](bugs/request-records-never-split.md)
- [A large reservation blocked rows that its mutation never touched](bugs/reservation-covers-unrelated-rows.md)
- [A killed server's reservation blocked its rows for up to 10 s](bugs/reservation-outlives-server.md)
- [The pattern of a rest parameter counted toward `length`](bugs/rest-pattern-length.md)
- [`import --restart` duplicated rows after a resumed import](bugs/restart-duplicates-rows.md)
- [A restored cluster skipped the rest of a backfill](bugs/restore-skips-backfill.md)
- [A resumed import rewrote its rows after a deploy](bugs/resume-after-deploy-undoes-claims.md)
- [The clients of a silent server got their next result after more than 2 s](bugs/resume-after-silent-servers.md)
- [A resume ended a subscription whose function was removed](bugs/resume-ends-subscription.md)
- [Resumed subscriptions were refused for load](bugs/resumed-subscriptions-refused.md)
- [A closed subscription subscribed again](bugs/retry-timer-subscribes-after-close.md)
- [The request id in a rewritten record of 9c81c87 expires unsent (open)](bugs/rewritten-id-expires-unsent.md)
- [A rollback that was still scanning replaced a later build of 9c81c87](bugs/rollback-replaces-later-old-deploy.md)
- [A write ignored a row's `toJSON`](bugs/row-to-json.md)
- [The memory of runs is outside the budget of clients](bugs/run-memory-not-charged.md)
- [Two processes on one storage ran a mutation twice](bugs/runs-twice.md)
- [A stalled S3 download hung a restore](bugs/s3-read-without-timeout.md)
- [Servers of two releases were both current, and answered differently](bugs/same-go-version-two-answers.md)
- [A job that committed during an attempt on its lock never ran](bugs/scheduled-job-never-runs.md)
- [A second client replaces the tab's session, and a stored mutation fails](bugs/second-client-replaces-session.md)
- [A second deploy skipped the first occurrence of a job](bugs/second-deploy-skips-occurrence.md)
- [A second failure sent half of the clients to the fullest server, and their moves hung there](bugs/second-failover-fills-one-server.md)
- [Queued mutations started after their token had expired](bugs/sequence-runs-after-expiry.md)
- [Later mutations of a sequence committed after a malformed one](bugs/sequence-skips-malformed-mutation.md)
- [One server's clock stopped a recurring job on all servers](bugs/server-clock-step-stops-recurring-jobs.md)
- [A listener inside `setAuth` acted as the previous user](bugs/set-auth-listener-old-identity.md)
- [A slow shared query waited for the other work of its first subscriber](bugs/shared-query-waits-for-first-subscriber.md)
- [A sign-out was not stored](bugs/sign-out-skips-write.md)
- [A process whose seeds were all silent logged no cause](bugs/silent-seeds-are-not-logged.md)
- [Slow callbacks got ever older results as current](bugs/slow-callback-not-stale.md)
- [Slow jobs on one row delay the writes of clients to it (open)](bugs/slow-jobs-delay-writes.md)
- [A large result on a slow link never arrived](bugs/slow-link-livelock.md)
- [A server on a slow link kept its clients if they were one caller](bugs/slow-link-of-one-caller.md)
- [On a slow path, old results stayed unmarked for up to 6 s longer](bugs/slow-path-delays-stale.md)
- [TypeScript results stay stale at a round trip of 1.1 s](bugs/slow-path-stays-stale.md)
- [A slow reader got every old value, and was then dropped](bugs/slow-reader-dropped.md)
- [One caller's costly re-runs delayed another caller's cheap one](bugs/slow-reruns-delay-bystander.md)
- [A slow server kept its event streams, and shed its other clients too late](bugs/slow-server-keeps-clients.md)
- [Slow `Stale` callbacks delay the marks of other subscriptions (open)](bugs/slow-stale-callbacks-delay-marks.md)
- [A slow storage let a new mutation overtake the stored queue](bugs/slow-storage-reorders-queue.md)
- [A small disk received replicas with under 2 GiB free](bugs/small-disk-has-no-reserve.md)
- [The soak run judged the disk while request records still grew](bugs/soak-keeps-request-records.md)
- [A split at many keys hid commits from an export](bugs/split-omits-outcomes.md)
- [A Go client's stale marks waited for the callbacks of withheld updates](bugs/stale-mark-waits-for-withheld-update.md)
- [Stalled mutations searched the log of writes every 50 ms](bugs/stalled-mutations-poll-the-log.md)
- [A leader that was blocked in a write to Pebble kept its region](bugs/stalled-pebble-sync.md)
- [One user of a lost region blocked a per-user query for all users](bugs/stalled-user-blocks-other-users.md)
- [The starter page showed an old query error during an outage](bugs/starter-error-hides-outage.md)
- [`status` did not say why an original and a copy formed no majority](bugs/status-hides-waiting-copy.md)
- [A Go server that was stopped during a storage outage left the others paused](bugs/stop-during-outage-keeps-pause.md)
- [A stopped server made its Go version current](bugs/stopped-go-server-becomes-current.md)
- [A Go version that was stopped before its proposal replaced a later one](bugs/stopped-go-version-replaces-later.md)
- [Stopping one `--rollback` server in the first Go upgrade ended the other](bugs/stopped-peer-ends-rollback.md)
- [A seed kept its vote after it had stopped](bugs/stopped-seed-keeps-its-vote.md)
- [Clients avoided a healthy server for a minute after an outage of storage](bugs/storage-outage-sheds-clients.md)
- [A damaged store of an earlier release opened unchecked (partly open)](bugs/store-without-inventory.md)
- [Rows between two stray quotes were dropped](bugs/stray-quotes-drop-rows.md)
- [10,000 tables could not be deployed](bugs/table-limit-unreachable.md)
- [An IP address set a file's decimal separator](bugs/text-cell-sets-decimal-separator.md)
- [Behind a throttled link, the stale mark came after 2.1 to 3.1 s](bugs/throttled-link-late-stale.md)
- [Times before 1970 differed from Node.js in 95 zones](bugs/time-zones-before-1970.md)
- [A mutation that exceeded its time limit got `unavailable` on every retry](bugs/timed-out-mutation-retries-forever.md)
- [`region split --table` ignored `--timeout`](bugs/timeout-flag-ignored.md)
- [A token expired during a long download](bugs/token-expires-in-download.md)
- [An upload that outlasted a token was retried forever](bugs/token-expires-in-upload.md)
- [A token refresh restarted the wait for `stale`](bugs/token-refresh-delays-stale.md)
- [Concurrent uploads never finished if their token expired](bugs/token-waits-behind-uploads.md)
- [Totals were stored as rows](bugs/total-row-imported.md)
- [An internal transaction did not recognize its own commit](bugs/transact-misses-own-commit.md)
- [Import and export waited without end for a paused server](bugs/transfer-hangs-on-paused-server.md)
- [A truncated CSV file is imported (open)](bugs/truncated-csv.md)
- [Two nodes of one region could both be drained](bugs/two-drained-nodes-lose-majority.md)
- [Clients waited for each silent server in turn](bugs/two-silent-servers.md)
- [Uncached queries wait once when a region fails (open)](bugs/uncached-query-waits-for-lost-region.md)
- [One socket held gigabytes outside the memory budget](bugs/uncharged-request-fields.md)
- [One undecodable job aborted `job list`](bugs/undecodable-job-aborts-list.md)
- [The checker did not judge a subscription that was closed without its update](bugs/undelivered-updates-not-judged.md)
- [A number in a union column ignored the decimal separator](bugs/union-column-decimal.md)
- [A token with an unknown key held back its socket's updates](bugs/unknown-key-blocks-output.md)
- [A killed server's unprepared locks lasted 5 s](bugs/unprepared-locks.md)
- [A refused request with an incomplete body held its connection for ever](bugs/unread-body-no-timeout.md)
- [A server that could not verify tokens made its Go version current](bugs/unready-go-server-becomes-current.md)
- [A mutation that was never sent expired](bugs/unsent-mutation-expires.md)
- [A copy that only waited invalidated its original](bugs/unused-copy-invalidates-original.md)
- [Updates behind a slow `Stale` or `Unchanged` callback counted as current](bugs/update-behind-stale-callback.md)
- [After an upgrade, one lost region blocked all mutations of a new server](bugs/upgrade-lost-region-blocks-mutations.md)
- [A stored bundle that does not load blocked the whole database](bugs/upgrade-unloadable-bundle.md)
- [A clone of a volume can replace its original](bugs/volume-clone-replaces-original.md)
- [Mutations that waited for a lock in doubt blocked their other rows](bugs/waiting-mutation-starves-others.md)
- [A wide commit stayed locked on a node of the previous release](bugs/wide-commit-locked-in-mixed-cluster.md)
- [The recovery of a wide transaction was quadratic](bugs/wide-transaction-recovery.md)
- [An offline mutation ran as another user](bugs/wrong-user.md)
- [The loss of a zone during a move stopped the region](bugs/zone-loss-during-move.md)
- [After the loss of a zone, clients resumed after 6 to 9 s](bugs/zone-loss-failover.md)
