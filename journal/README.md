# Bugs

Each file says who found the bug, its cause, its fix and its test. The other files of this directory record design decisions.
The [README](../README.md#known-issues) lists what is open.
- [A resumed import skipped rows that an operator had undone](bug-abandoned-import-skips-rows.md)
- [Canceled uploads of the Go client starved its other calls](bug-abandoned-uploads-starve-calls.md)
- [An aborted call reports no effect, and another with its request id commits](bug-abort-of-shared-request-id.md)
- [A drained node became active after a swap of addresses](bug-address-swap-erases-drain.md)
- [`advance` to a future timestamp was never answered](bug-advance-future-timestamp.md)
- [Stores whose addresses had all changed never found each other](bug-all-addresses-change.md)
- [One anonymous client kept the others of its address waiting](bug-anonymous-clients-share-a-queue.md)
- [`localeCompare` sorted by Unicode 6.2](bug-apostrophe-collation.md)
- [An assignment before `const` threw a `TypeError`](bug-assignment-before-const.md)
- [Requests to a completed async generator never settled](bug-async-generator-queue.md)
- [`return()` through `yield*` left the inner iterator open](bug-async-yield-star.md)
- [A burst of `authenticate` lines held gigabytes](bug-authenticate-burst-memory.md)
- [One user's `authenticate` lines stalled other users](bug-authenticate-burst-stalls-others.md)
- [Back failed a mutation from a visibilitychange listener](bug-back-fails-listener-mutation.md)
- [A backfill followed the rows that writers appended](bug-backfill-never-ends.md)
- [A cluster with many regions could not be backed up](bug-backup-fails-with-many-regions.md)
- [`BigInt.asUintN` returned negative values](bug-bigint-as-uint.md)
- [A comparison of a negative bigint and a negative float was reversed](bug-bigint-comparison.md)
- [A function in a block assigned to a later `let`](bug-block-function-before-let.md)
- [A storage operation that never returned blocked every mutation](bug-blocked-storage-hang.md)
- [A busy Go client did not recover from one stall](bug-busy-go-client-loops-stale.md)
- [On Node.js 22 and later, a result could lose a U+FEFF, and later deltas corrupted it](bug-byte-order-mark-dropped.md)
- [A mutation made before the first token committed as the next user](bug-cached-mutation-runs-as-next-user.md)
- [A page that is cached while it creates the database blocks later pages](bug-cached-page-blocks-database.md)
- [A page restored only part of its tab's stored mutations](bug-cached-page-keeps-locks.md)
- [A cached page kept a user who had signed out](bug-cached-page-keeps-user.md)
- [After Back while offline, the pending list omitted stored mutations](bug-cached-page-omits-pending.md)
- [A cached page's last token undoes a sign-out](bug-cached-token-undoes-sign-out.md)
- [A cancelled rollback became current after a TypeScript deploy through a server of 9c81c87](bug-cancelled-rollback-returns.md)
- [Cancellations postponed the takeover of a dead server's jobs](bug-cancels-postpone-job-takeover.md)
- [A starting server needs the region of the catalog](bug-catalog-region-blocks-new-servers.md)
- [A catalog test waited for a feed update that never came](bug-catalog-test-waits-for-feed.md)
- [A changed recurring job skipped the occurrence during a restart](bug-changed-schedule-skips-occurrence.md)
- [`chaos` put a majority in one zone, and then failed that zone](bug-chaos-moves-a-majority-into-one-zone.md)
- [Chromium delays WebSockets after an outage](bug-chromium-delays-dials.md)
- [A cleared storage dropped the queue of a running client](bug-cleared-storage-drops-live-queue.md)
- [A short step of the clocks expired every request](bug-clock-step-expires-all-requests.md)
- [No server took over a backfill after clocks were set back](bug-clock-step-stalls-deploy-takeover.md)
- [Copies of a running cluster's directories stopped the original for good](bug-clone-stops-original.md)
- [After a crash soon after two address changes, a majority served nothing](bug-cluster-info-not-synced.md)
- [A cold query never finished if storage was over 400 ms away](bug-cold-query-on-long-round-trip.md)
- [Frequent changes of leader stopped the collection of versions](bug-collection-restarts-with-leader.md)
- [A commit during a run was late without a stale notice](bug-commit-during-run-late-without-stale.md)
- [A committed mutation was reported as rejected](bug-committed-mutation-reported-rejected.md)
- [Two backups to one location both succeeded](bug-concurrent-backups-overwrite.md)
- [Two `cluster init` commands made two clusters](bug-concurrent-init-splits-cluster.md)
- [The confirmation of a restored mutation was not stored](bug-confirmed-queue-deleted-without-locks.md)
- [The adaptive snapshot rate was removed without a replacement](bug-constant-snapshot-rate.md)
- [A region in joint consensus elected no leader on current copies](bug-copied-cluster-during-moves.md)
- [Two copies at new addresses waited for each other](bug-copies-at-new-addresses.md)
- [A store that was copied after a downgrade was refused as corrupt](bug-copy-after-rollback-refused.md)
- [A copy waited for a decommissioned node](bug-copy-waits-for-decommissioned-node.md)
- [Mutations were refused after a wrong clock was corrected](bug-corrected-clock-refused.md)
- [The exit for a corrupt file did not name it](bug-corrupt-log-not-named.md)
- [A test of power losses deadlocked](bug-crash-clone-deadlock.md)
- [A stepped range of weekdays counted Sunday twice](bug-cron-counts-sunday-twice.md)
- [A cron job lost runs when daylight saving began](bug-cron-skips-dst-day.md)
- [A single replica opened a truncated write-ahead log](bug-damaged-dev-sweep.md)
- [Each kind of damage to each file of a node](bug-damaged-file-sweep.md)
- [The dashboard ran a mutation twice](bug-dashboard-mutation-runs-twice.md)
- [The table browser's Previous skipped rows after inserts](bug-dashboard-previous-skips-rows.md)
- [A Go upgrade whose server died in its last step kept failing writes](bug-dead-go-upgrade-stays-enforced.md)
- [`node decommission` counted a dead node as remaining](bug-decommission-counts-dead-node.md)
- [`node decommission` approved a node that had rejoined as a new store](bug-decommission-reports-replaced-store.md)
- [Default values and the body used separate copies of a parameter](bug-default-parameter.md)
- [Listeners that defer their work start the next stale state (open)](bug-deferred-listeners-loop-stale.md)
- [An aborted lock in the job queue put the only server on standby](bug-deferred-lock-causes-standby.md)
- [A Go server that is delayed before its first write replaces a later build of 9c81c87](bug-delayed-first-write-replaces-later-old-version.md)
- [Delayed copies of requests for intents stopped a server's change feed](bug-delayed-poll-stops-feed.md)
- [A deploy whose reply was lost took effect twice](bug-deploy-applied-twice.md)
- [A deploy during a storage outage failed with `internal`](bug-deploy-during-outage-internal.md)
- [A deploy during a run was late without a stale notice](bug-deploy-during-run-late-without-stale.md)
- [A deploy stopped all calls while the servers loaded its bundle](bug-deploy-stalls-all-servers.md)
- [A delayed reply dated a deploy before its command began](bug-deploy-start-backdated.md)
- [After a deploy, a query waited for a lost region that only its old code read](bug-deploy-waits-for-old-read-set.md)
- [Deploys made a recurring job skip occurrences](bug-deploys-skip-recurring-job.md)
- [A deposed leader without followers kept its region unavailable for good](bug-deposed-leader-blocks-election.md)
- [A deposed leader denied a committed request](bug-deposed-leader-denies-committed-request.md)
- [A server at its limit of open files answered nobody](bug-descriptors-run-out.md)
- [`readset dev` answered before it had deployed its app](bug-dev-ready-before-deploy.md)
- [A dial error outlasted the next delivery](bug-dial-error-outlasts-delivery.md)
- [A drain counted a voter whose disk had stalled](bug-drain-counts-stalled-disk.md)
- [Draining a leader removed the pins of its regions](bug-drain-removes-pin.md)
- [`node drain` succeeded while another node was dead](bug-drain-with-dead-node.md)
- [A move made a drained node a voter](bug-drained-learner-becomes-voter.md)
- [A drained voter kept a region from regaining its zone spread](bug-drained-voter-blocks-zone-spread.md)
- [A dropped index in a lost region delayed every deploy](bug-dropped-index-delays-deploys.md)
- [An earlier TypeScript deploy replaced a pending Go upgrade](bug-earlier-deploy-ends-go-upgrade.md)
- [A delayed deploy replaced a later one](bug-earlier-deploy-replaces-later.md)
- [An election waited for its backoff after lost votes](bug-election-waits-after-lost-votes.md)
- [A cluster captured empty nodes through a retired address](bug-empty-node-joins-unlisted-cluster.md)
- [`cluster up` and `dev` did not restart after an early power loss](bug-empty-secret-after-power-loss.md)
- [An empty node that was its own only seed was never rebuilt](bug-empty-seed-never-rejoins.md)
- [The second of two equal files resumed the import of the first](bug-equal-file-resumes-another-run.md)
- [Equal groups ran their members separately](bug-equal-groups-rerun-separately.md)
- [A query got the failure of a run from before an acknowledged commit](bug-error-from-older-snapshot.md)
- [Errors of the table API showed stored data to any caller](bug-error-message-quotes-stored-value.md)
- [Functions that call `eval` used the wrong variable](bug-eval-variables.md)
- [A graceful restart closed an `EventSource` for good](bug-event-source-closed-by-refusal.md)
- [The header of an event stream was outside the memory budget](bug-event-stream-header-uncharged.md)
- [A server that was cut off from storage kept its event streams](bug-event-stream-on-isolated-server.md)
- [A lock in doubt on an evicted key delayed the pushes of other keys](bug-evicted-lock-blocks-herd.md)
- [Expired derived ids dropped a queue at a restart](bug-expired-derived-ids-drop-queue.md)
- [The alert for expired requests missed ids over a day old](bug-expired-requests-alert-is-silent.md)
- [One lock in doubt stopped the rescue of a healthy table](bug-export-blocked-by-lost-region.md)
- [A finished export was gone after a power loss](bug-export-lost-at-power-loss.md)
- [An export beside a lost region can lack a commit and have later ones](bug-export-omits-earlier-commit.md)
- [An export replaced a file that appeared while it ran](bug-export-overwrites-without-force.md)
- [An export beside a lost region held half of a wide transaction](bug-export-splits-wide-transaction.md)
- [A CSV export did not mark decimal text that a spreadsheet alters](bug-export-unmarked-numbers.md)
- [A client did not try the only healthy server after it lost its connection there](bug-failback-omits-lost-server.md)
- [`mobile-clients` counted the returns from earlier faults](bug-failbacks-counted-as-reconnects.md)
- [A server did not start while its identity provider was down](bug-failed-discovery-ends-server.md)
- [A storage that began to fail blocked the queue](bug-failed-storage-blocks-queue.md)
- [A filter missed rows without a field named `constructor`](bug-filter-reads-inherited-property.md)
- [A request committed after its retry had got a final error](bug-final-error-then-commit.md)
- [A new paginated list waited for the reply to an optimistic mutation](bug-first-page-waits-for-reply.md)
- [The loss of the first segment of the write-ahead log went unnoticed](bug-first-segment.md)
- [Import and export ignored the first signal while a pipe blocked](bug-first-signal-ignored.md)
- [Mutations are not stored while the first `getToken` hangs](bug-first-token-delays-storing.md)
- [One node with another cluster's disk captured servers](bug-foreign-disk-captures-servers.md)
- [A frozen array was refused as a composite key](bug-frozen-composite-key.md)
- [A frozen tab blocked the mutations of other tabs](bug-frozen-tab-blocks-mutations.md)
- [With a full storage, a disconnect deleted a queue unsent](bug-full-storage-disconnect-drops-queue.md)
- [A full storage kept the last user after a sign-out](bug-full-storage-keeps-last-user.md)
- [On a full storage, a reload after a brief connection loses stored mutations](bug-full-storage-reload-loses-queue.md)
- [With a full storage, two tabs ran one queue twice](bug-full-storage-runs-twice.md)
- [A function declared in one `case` was missing in another](bug-function-in-switch.md)
- [`GET /v1/function` reported an outage as a defect](bug-function-lookup-internal-error.md)
- [`Function.prototype.toString` omitted the source](bug-function-source.md)
- [`for await` did not await `return()`](bug-generator-close.md)
- [Some Go arguments were not checked](bug-go-arguments-unchecked.md)
- [A cached token expired during a download in the Go client](bug-go-cached-token-in-download.md)
- [A `json.Number` read back as another number](bug-go-decimal-rounded.md)
- [An embedded struct of an unexported type was not stored](bug-go-embedded-field-not-stored.md)
- [The error of a Go write quoted the value](bug-go-encoding-error-quotes-value.md)
- [`Get` refused a `readset.Key`](bug-go-key-refused.md)
- [A narrower Go argument was not a breaking change](bug-go-narrower-argument-accepted.md)
- [The Go client took a token with a numeric `jti` for another user](bug-go-numeric-jti.md)
- [The Go client sent a queued mutation as the next user](bug-go-queued-mutation-changes-user.md)
- [A Go client with slow callbacks on a long path never recovered](bug-go-recovery-batches-overlap.md)
- [A Go upgrade could redefine a table of the TypeScript bundle](bug-go-redefines-shared-table.md)
- [A Go version that never ran could replace a later one](bug-go-replaced-upgrade-returns.md)
- [`--rollback` did not cancel a Go upgrade in progress](bug-go-rollback-during-backfill.md)
- [A string type with only `UnmarshalText` was not decoded by it](bug-go-text-unmarshaler-skipped.md)
- [A Go upgrade could stop all TypeScript functions](bug-go-upgrade-stops-typescript.md)
- [A Go version that ended while it loaded the bundle replaced a later one](bug-go-version-ends-in-bundle-load.md)
- [Two Go builds ran under one version](bug-go-version-of-another-executable.md)
- [A Go version that was replaced 101 upgrades ago became current again](bug-go-version-returns-after-101-upgrades.md)
- [A mutation in a group was answered after 10 s](bug-group-outlasts-deadline.md)
- [A delay that grew gradually left results current on a quiet socket](bug-growing-delay-not-stale.md)
- [A leader handed over to a follower that was behind](bug-handover-to-lagging-follower.md)
- [`HEAD /v1/subscribe` leaked a subscription](bug-head-subscribe-leak.md)
- [The header limit was reported in plain text](bug-header-limit-plain-text.md)
- [`status` was healthy right after a disk was erased](bug-healthy-after-disk-replacement.md)
- [A replica that awaited its snapshot counted as a voter](bug-healthy-while-replicas-lag.md)
- [`status` was healthy with two voters of a region in one zone](bug-healthy-without-zone-spread.md)
- [A periodic heartbeat answered a Go client's first ping](bug-heartbeat-answers-first-ping.md)
- [A periodic heartbeat made updates behind a slow callback count as current](bug-heartbeat-ends-late-state.md)
- [A large personalized herd missed the 2 s bound while processors were idle](bug-herd-misses-two-seconds.md)
- [The passes of a herd accumulated, and hid changes without a stale notice](bug-herd-passes-accumulate.md)
- [The re-runs of a herd starved under continuous writes](bug-herd-starves-under-writes.md)
- [A hidden React component reappeared with the previous user's data](bug-hidden-component-shows-previous-user.md)
- [A hidden tab takes over a closed tab's queue late](bug-hidden-tab-takes-over-late.md)
- [The goodput of a hot row collapsed under 1,200 writers](bug-hot-key-collapses.md)
- [Two hot regions can keep one leader while a store leads none](bug-hot-leaders-local-optimum.md)
- [Hydration used the live connection state](bug-hydration-uses-live-state.md)
- [Idle stores pinged the system leader, and a test had been eased for it](bug-idle-pings.md)
- [Sockets without a request kept health checks out](bug-idle-sockets-fill-reserve.md)
- [The branches of an `if` shared a scope](bug-if-branch-scope.md)
- [`--ignore-column Note` also dropped the field `note`](bug-ignore-column-drops-field.md)
- [Some failures of the engine were retried without end, or panicked](bug-ignored-engine-errors.md)
- [One caller's sockets could make a server shed all other clients](bug-ignored-pings-shed-clients.md)
- [An import altered text without an error](bug-import-alters-text.md)
- [An import batch committed twice](bug-import-batch-applied-twice.md)
- [An import piped to `head -1` kept its progress](bug-import-dies-within-its-summary.md)
- [An import merged its own rows after a deploy changed the primary key](bug-import-loses-rows-after-key-change.md)
- [`cluster init` created a second cluster beside moved disks](bug-init-beside-moved-disks.md)
- [A new cluster did not form while two of five seeds were silent](bug-init-with-silent-minority-never-forms.md)
- [The repetition of an import that was killed at its end undid writes](bug-interrupted-finish-undoes-writes.md)
- [An interrupted import could not be repeated](bug-interrupted-import-cannot-resume.md)
- [A batch committed after its import had ended](bug-interrupted-import-commits-later.md)
- [A time with the offset +24:00 was stored](bug-invalid-time-offset-breaks-queries.md)
- [A chain of iterators overflowed the Go stack](bug-iterator-chain-crash.md)
- [A job that was canceled during an unfinished restore ran](bug-job-commands-during-restore.md)
- [A standby took over the jobs after up to 3 s](bug-job-takeover-late.md)
- [Jobs that waited for a lost region stopped all jobs](bug-jobs-blocked-by-lost-region.md)
- [`READSET_JOIN` overrode `--url` and `--data-dir`](bug-join-variable-overrides-argument.md)
- [Some key rotations of a provider were not followed](bug-key-rotation-not-followed.md)
- [A token waited for a second fetch of a key that had arrived](bug-known-key-refused.md)
- [A labeled function caused a `SyntaxError`](bug-labeled-function.md)
- [A copy that missed a move waited for a deleted replica](bug-lagging-copy-after-move-has-no-leader.md)
- [Overlapping large commits kept a region from splitting](bug-large-commits-prevent-split.md)
- [Some large integers were stored as other integers](bug-large-integer-rounded.md)
- [A result that was too large for a moment ended its subscription](bug-large-result-ends-subscription.md)
- [A large value on slow links caused elections](bug-large-value-on-slow-link.md)
- [A late batch undid writes after the import of an edited file](bug-late-batch-undoes-next-import.md)
- [A copy that started late waited for a discarded copy](bug-late-copy-waits-for-discarded-copy.md)
- [A mutation that could not be stored ran after a later one](bug-late-key-reorders-queue.md)
- [Results were late without a stale notice](bug-late-result-without-stale.md)
- [A subscription without a first result could wait 3 s for its stale notice](bug-late-stale-before-first-result.md)
- [A closed client's late write made a mutation run twice](bug-late-write-after-close-runs-twice.md)
- [A new subscription first showed a value without an acknowledged commit](bug-later-subscription-misses-commit.md)
- [Moving a leader kept a region in two zones for ten minutes](bug-leader-move-blocks-zone-spread.md)
- [Followers had no check of a leader on a live store](bug-leader-without-progress.md)
- [`mobile-clients` saturated the thread that delays its packets](bug-link-model-saturates.md)
- [A server whose link is slower than the feed does not catch up](bug-link-slower-than-feed.md)
- [`loadMore` postponed the stale mark of held-back pages](bug-load-more-delays-stale.md)
- [`loadMore` undid the update of a mutation in flight](bug-load-more-drops-optimistic-update.md)
- [`loadMore` restarted the server's stale timer](bug-load-more-restarts-server-timer.md)
- [`loadMore` took its cursor from an optimistic update](bug-load-more-uses-optimistic-cursor.md)
- [A subscription's timestamp fell to 0 after `setAuth`](bug-loading-state-resets-timestamp.md)
- [A sort of long strings with `localeCompare` timed out](bug-locale-sort-times-out.md)
- [Runs that waited for a lock in doubt exhausted the server](bug-lock-in-doubt-exhausts-server.md)
- [A lock in doubt kept a healthy region from splitting](bug-lock-in-doubt-prevents-split.md)
- [One lock in doubt stopped collection in a healthy region](bug-lock-in-doubt-stops-collection.md)
- [Waiters for a lock in doubt blocked another server's mutations](bug-lock-waiters-block-mutations.md)
- [One bit in a chunk header ended a Pebble log early](bug-log-number-bit-flip.md)
- [A long backup of a busy cluster always failed](bug-long-backup-fails-under-load.md)
- [A query with over 10 s of storage reads got neither a result nor an error](bug-long-cold-query-never-finishes.md)
- [A download of over 40 s was dropped as silent](bug-long-download-dropped.md)
- [One user's long first run blocked the other users of a query](bug-long-run-blocks-other-users.md)
- [Validation outlasted the timeout of its locks](bug-long-validation-times-out.md)
- [A closure in a loop saw the next iteration's variable](bug-loop-closure.md)
- [The runbook for a lost majority brought back deleted rows](bug-lost-majority-runbook-restores-deleted-rows.md)
- [A lost region of the job queue stopped all later jobs](bug-lost-queue-region-stops-jobs.md)
- [A lost region prolonged the stale marks of a Go client's other subscriptions](bug-lost-region-delays-go-recovery.md)
- [One lost region turned off read-ahead for all keys](bug-lost-region-disables-read-ahead.md)
- [A lost region of request records stalls mutations of other keys](bug-lost-request-region.md)
- [`Date` did not read a timestamp with a lowercase `t` or `z`](bug-lowercase-timestamp.md)
- [A damaged MANIFEST dropped flushed rows](bug-manifest-bit-flip.md)
- [Without its manifest marker a node deleted its tables and kept its store id](bug-missing-manifest-marker.md)
- [A missing or shortened Pebble log left a gap in the rows](bug-missing-pebble-log.md)
- [One file was read with both decimal separators](bug-mixed-decimal-separators.md)
- [After a storage outage, clients of an isolated server wait over 3 s beside a working one (open)](bug-move-waits-after-outage.md)
- [Balancing undid `region move` after a change of leader](bug-moved-region-loses-pin.md)
- [After a zone's isolation, each moving client dialed every server](bug-moves-dial-every-server.md)
- [A mutation made just before pageshow committed as the previous user](bug-mutation-before-pageshow.md)
- [A mutation failed for good on data that an acknowledged commit had replaced](bug-mutation-error-from-older-snapshot.md)
- [An attempt of a mutation took far longer than 10 s](bug-mutation-outlasts-its-timeout.md)
- [A mutation waited for a locked key that only old data led to](bug-mutation-waits-for-replaced-key.md)
- [Invalid UTF-8 in a nested Go string was replaced](bug-nested-invalid-unicode.md)
- [A Go upgrade did not check values whose type kept its name](bug-nested-struct-unchecked.md)
- [Results that waited in a proxy or a router counted as current](bug-network-backlog-not-stale.md)
- [The client after `close()` overtook the stored queue](bug-next-client-overtakes-queue.md)
- [In Node, a group above 100 MiB never arrived](bug-node-large-group-livelock.md)
- [A Node.js process loses its queued mutations when it ends (open)](bug-node-queue-in-memory.md)
- [A queue from an offline start was deleted after a restart](bug-offline-queue-deleted-after-restart.md)
- [A retry ran again after the restore of a version 1 backup](bug-old-backup-retry-runs-twice.md)
- [A client of 9c81c87 repeated its own mutation after a newer client had sent it](bug-old-client-repeats-claimed-record.md)
- [An empty node ended the wait of an old copy](bug-old-copy-with-unmounted-witness.md)
- [Text in an older CSV export was imported as a number](bug-old-csv-export-changes-text.md)
- [A deploy through a server of 9c81c87 erased a recorded Go version](bug-old-deploy-erases-go-version.md)
- [An old copy of a store voted while its only witness was down](bug-old-disk.md)
- [A job of release 9c81c87 failed after the upgrade of an unchanged Go app](bug-old-job-arguments-refused.md)
- [An unchanged Go app missed rows whose key has a normalizing `UnmarshalText`](bug-old-key-unreachable-after-upgrade.md)
- [After a partition, an old label ended `stale` for up to 240 ms](bug-old-label-ends-stale-after-partition.md)
- [A lock in doubt delayed the pushes of other keys once it was 10 s old](bug-old-lock-blocks-herd.md)
- [A node on its disk from before a restore made servers hang](bug-old-node-returns-after-restore.md)
- [A paginated list showed its old rows under a later label](bug-old-pages-under-later-label.md)
- [A request id older than `--request-retention` still ran](bug-old-request-id-runs.md)
- [`--rollback` on a binary of 9c81c87 cannot end the pause of an upgrade](bug-old-rollback-cannot-end-pause.md)
- [A rollback between two builds of 9c81c87 let a refused Go version become current](bug-old-rollback-revives-refused-go-version.md)
- [The second Go upgrade checked no rows if an old server finished the first](bug-old-server-disables-upgrade-check.md)
- [A tab of 9c81c87 dropped a mutation that a newer tab had stored](bug-old-tab-drops-new-record.md)
- [A commit that arrived after a newer one was late without a stale notice](bug-older-commit-loses-its-age.md)
- [A pinned value from before an outage was shown as current](bug-optimistic-pin-clears-stale.md)
- [An optimistic update was applied over its own commit](bug-optimistic-update-shown-twice.md)
- [Without Web Locks, another tab overtakes a mutation that is only in memory (open)](bug-other-tab-overtakes-unstored-mutation.md)
- [An outdated result ended `stale` until the next check](bug-outdated-result-ends-stale.md)
- [A token with an `nbf` of 1e19 was accepted](bug-overflowing-not-before.md)
- [A result that could never fit made its client reconnect without end](bug-oversized-reply-reconnects-forever.md)
- [`loadMore` in an outage cleared `isStale` and froze optimistic updates](bug-paginated-load-more-state.md)
- [A paginated list showed duplicates after its order flipped](bug-pagination-order-change.md)
- [A paginated list stayed failed after a deploy was rolled back](bug-paginator-ends-after-rollback.md)
- [A patch with a class instance wrote nothing](bug-patch-ignores-getters.md)
- [The delay of a re-run and the silence of its server add up](bug-pause-adds-to-server-delay.md)
- [A server of the current Go version exited with "a later deploy replaced this one"](bug-paused-peer-exits-after-typescript-deploy.md)
- [Damage near the end of Pebble's log rolled a replica back](bug-pebble-log-bit-flip.md)
- [A failed deploy of an index stopped the inserts into an available table](bug-pending-index-blocks-table.md)
- [A reload on plain HTTP lost the queue](bug-plain-http-queue-in-memory.md)
- [A test of the VM pool failed by chance](bug-pool-test-depends-on-chance.md)
- [54 powers of two print with an extra digit (open)](bug-power-of-two-digits.md)
- [Prefetched rows counted against the read limit](bug-prefetch-counts-against-read-limit.md)
- [A run waited for a lock on a key that it had only prefetched](bug-prefetch-waits-for-unread-lock.md)
- [The cancellation of presumed mutations was lost](bug-presumed-cancellation-is-lost.md)
- [The only client of an isolated server can stay for seconds if another server is isolated too](bug-probe-repeats-isolated-server.md)
- [Keys that were fetched over plain HTTP verified tokens](bug-provider-keys-redirect-to-http.md)
- [Compilation took quadratic time](bug-quadratic-compilation.md)
- [A one-shot query over HTTP got the final error of another caller's older run](bug-query-gets-failure-of-older-run.md)
- [Tests in virtual time could crash under the race detector](bug-race-detector-crashes-on-due-timers.md)
- [Inserts starved a mutation that read a range up to `Date.now()`](bug-range-until-now-starves.md)
- [A readiness check delayed the exit of a stopped server](bug-readiness-check-delays-exit.md)
- [The callbacks that ended a stale state started the next one](bug-recovery-callbacks-loop-stale.md)
- [A recurring job ran twice after a pause that began with its run](bug-recurring-job-runs-twice-after-pause.md)
- [Recurring jobs kept their old schedules for a second after a deploy](bug-recurring-jobs-follow-deploy-late.md)
- [A lost queue region stopped all recurring jobs that a deploy changed](bug-recurring-jobs-share-an-update.md)
- [One recurring run in doubt stopped all recurring jobs](bug-recurring-run-in-doubt-stops-others.md)
- [After a restore, the retry of a committed mutation got `not_found`](bug-refusal-hides-restored-commit.md)
- [A refused request for changes was repeated every 25 ms](bug-refused-fetch-no-backoff.md)
- [Each start of a refused Go upgrade paused the running servers](bug-refused-go-upgrade-pauses-servers.md)
- [A refused Go version retired one that started earlier](bug-refused-go-version-retires-earlier.md)
- [The restarts of a refused Go server canceled TypeScript deploys](bug-refused-restart-cancels-deploy.md)
- [Restarts of a refused Go build ended the pause of the corrected one](bug-refused-restarts-block-go-upgrade.md)
- [A refused `--rollback` let a plain restart replace a later Go version](bug-refused-rollback-reorders-go-versions.md)
- [A refused first Go upgrade from a97cea8 leaves no server](bug-refused-upgrade-from-a97cea8-leaves-no-server.md)
- [`region list` omitted regions without saying so](bug-region-list-omits-regions.md)
- [After a reload, another user's first token did not cancel presumed mutations](bug-reload-hides-other-users-token.md)
- [The scenario `removed-leader` missed its setup in 1% of seeds](bug-removed-leader-setup.md)
- [A repair did not end under sustained writes](bug-repair-never-ends-under-writes.md)
- [The advised repetition of `import --restart` undid writes](bug-repeated-restart-undoes-writes.md)
- [A second `setAuth` while offline turned the stored queue off](bug-repeated-set-auth-loses-queue.md)
- [The repetition of a failed sign-out removed a later sign-in](bug-repeated-sign-out-removes-sign-in.md)
- [Repeating an interrupted import from standard input duplicated rows](bug-repeated-stdin-import.md)
- [Replacing an expired derived id ran a mutation twice](bug-replaced-derived-id-runs-twice.md)
- [After Back, a stored mutation of the only user fails](bug-replaced-get-token-fails-mutation.md)
- [A replaced machine returned, and fought its successor](bug-replaced-machine-returns.md)
- [Replies kept a connection's updates from being sent](bug-replies-starve-updates.md)
- [A region of request records never split by size](bug-request-records-never-split.md)
- [A large reservation blocked rows that its mutation never touched](bug-reservation-covers-unrelated-rows.md)
- [A killed server's reservation blocked its rows for up to 10 s](bug-reservation-outlives-server.md)
- [The pattern of a rest parameter counted toward `length`](bug-rest-pattern-length.md)
- [`import --restart` duplicated rows after a resumed import](bug-restart-duplicates-rows.md)
- [A restored cluster skipped the rest of a backfill](bug-restore-skips-backfill.md)
- [A resumed import rewrote its rows after a deploy](bug-resume-after-deploy-undoes-claims.md)
- [The clients of a silent server got their next result after more than 2 s](bug-resume-after-silent-servers.md)
- [A resume ended a subscription whose function was removed](bug-resume-ends-subscription.md)
- [Resumed subscriptions were refused for load](bug-resumed-subscriptions-refused.md)
- [A closed subscription subscribed again](bug-retry-timer-subscribes-after-close.md)
- [The request id in a rewritten record of 9c81c87 expires unsent (open)](bug-rewritten-id-expires-unsent.md)
- [A rollback that was still scanning replaced a later build of 9c81c87](bug-rollback-replaces-later-old-deploy.md)
- [A write ignored a row's `toJSON`](bug-row-to-json.md)
- [The memory of runs is outside the budget of clients](bug-run-memory-not-charged.md)
- [Two processes on one storage ran a mutation twice](bug-runs-twice.md)
- [A stalled S3 download hung a restore](bug-s3-read-without-timeout.md)
- [Servers of two releases were both current, and answered differently](bug-same-go-version-two-answers.md)
- [A job that committed during an attempt on its lock never ran](bug-scheduled-job-never-runs.md)
- [A second client replaces the tab's session, and a stored mutation fails](bug-second-client-replaces-session.md)
- [A second deploy skipped the first occurrence of a job](bug-second-deploy-skips-occurrence.md)
- [A second failure sent half of the clients to the fullest server, and their moves hung there](bug-second-failover-fills-one-server.md)
- [Queued mutations started after their token had expired](bug-sequence-runs-after-expiry.md)
- [Later mutations of a sequence committed after a malformed one](bug-sequence-skips-malformed-mutation.md)
- [One server's clock stopped a recurring job on all servers](bug-server-clock-step-stops-recurring-jobs.md)
- [A listener inside `setAuth` acted as the previous user](bug-set-auth-listener-old-identity.md)
- [A slow shared query waited for the other work of its first subscriber](bug-shared-query-waits-for-first-subscriber.md)
- [A sign-out was not stored](bug-sign-out-skips-write.md)
- [A process whose seeds were all silent logged no cause](bug-silent-seeds-are-not-logged.md)
- [Slow callbacks got ever older results as current](bug-slow-callback-not-stale.md)
- [Slow jobs on one row delay the writes of clients to it (open)](bug-slow-jobs-delay-writes.md)
- [A large result on a slow link never arrived](bug-slow-link-livelock.md)
- [A server on a slow link kept its clients if they were one caller](bug-slow-link-of-one-caller.md)
- [On a slow path, old results stayed unmarked for up to 6 s longer](bug-slow-path-delays-stale.md)
- [TypeScript results stay stale at a round trip of 1.1 s](bug-slow-path-stays-stale.md)
- [A slow reader got every old value, and was then dropped](bug-slow-reader-dropped.md)
- [One caller's costly re-runs delayed another caller's cheap one](bug-slow-reruns-delay-bystander.md)
- [A slow server kept its event streams, and shed its other clients too late](bug-slow-server-keeps-clients.md)
- [Slow `Stale` callbacks delay the marks of other subscriptions (open)](bug-slow-stale-callbacks-delay-marks.md)
- [A slow storage let a new mutation overtake the stored queue](bug-slow-storage-reorders-queue.md)
- [A small disk received replicas with under 2 GiB free](bug-small-disk-has-no-reserve.md)
- [The soak run judged the disk while request records still grew](bug-soak-keeps-request-records.md)
- [A split at many keys hid commits from an export](bug-split-omits-outcomes.md)
- [A Go client's stale marks waited for the callbacks of withheld updates](bug-stale-mark-waits-for-withheld-update.md)
- [Stalled mutations searched the log of writes every 50 ms](bug-stalled-mutations-poll-the-log.md)
- [A leader that was blocked in a write to Pebble kept its region](bug-stalled-pebble-sync.md)
- [One user of a lost region blocked a per-user query for all users](bug-stalled-user-blocks-other-users.md)
- [The starter page showed an old query error during an outage](bug-starter-error-hides-outage.md)
- [`status` did not say why an original and a copy formed no majority](bug-status-hides-waiting-copy.md)
- [A Go server that was stopped during a storage outage left the others paused](bug-stop-during-outage-keeps-pause.md)
- [A stopped server made its Go version current](bug-stopped-go-server-becomes-current.md)
- [A Go version that was stopped before its proposal replaced a later one](bug-stopped-go-version-replaces-later.md)
- [Stopping one `--rollback` server in the first Go upgrade ended the other](bug-stopped-peer-ends-rollback.md)
- [A seed kept its vote after it had stopped](bug-stopped-seed-keeps-its-vote.md)
- [Clients avoided a healthy server for a minute after an outage of storage](bug-storage-outage-sheds-clients.md)
- [A damaged store of an earlier release opened unchecked (partly open)](bug-store-without-inventory.md)
- [Rows between two stray quotes were dropped](bug-stray-quotes-drop-rows.md)
- [10,000 tables could not be deployed](bug-table-limit-unreachable.md)
- [An IP address set a file's decimal separator](bug-text-cell-sets-decimal-separator.md)
- [Behind a throttled link, the stale mark came after 2.1 to 3.1 s](bug-throttled-link-late-stale.md)
- [Times before 1970 differed from Node.js in 95 zones](bug-time-zones-before-1970.md)
- [A mutation that exceeded its time limit got `unavailable` on every retry](bug-timed-out-mutation-retries-forever.md)
- [`region split --table` ignored `--timeout`](bug-timeout-flag-ignored.md)
- [A token expired during a long download](bug-token-expires-in-download.md)
- [An upload that outlasted a token was retried forever](bug-token-expires-in-upload.md)
- [A token refresh restarted the wait for `stale`](bug-token-refresh-delays-stale.md)
- [Concurrent uploads never finished if their token expired](bug-token-waits-behind-uploads.md)
- [Totals were stored as rows](bug-total-row-imported.md)
- [An internal transaction did not recognize its own commit](bug-transact-misses-own-commit.md)
- [Import and export waited without end for a paused server](bug-transfer-hangs-on-paused-server.md)
- [A truncated CSV file is imported (open)](bug-truncated-csv.md)
- [Two nodes of one region could both be drained](bug-two-drained-nodes-lose-majority.md)
- [Clients waited for each silent server in turn](bug-two-silent-servers.md)
- [Uncached queries wait once when a region fails (open)](bug-uncached-query-waits-for-lost-region.md)
- [One socket held gigabytes outside the memory budget](bug-uncharged-request-fields.md)
- [One undecodable job aborted `job list`](bug-undecodable-job-aborts-list.md)
- [The checker did not judge a subscription that was closed without its update](bug-undelivered-updates-not-judged.md)
- [A number in a union column ignored the decimal separator](bug-union-column-decimal.md)
- [A token with an unknown key held back its socket's updates](bug-unknown-key-blocks-output.md)
- [A killed server's unprepared locks lasted 5 s](bug-unprepared-locks.md)
- [A refused request with an incomplete body held its connection for ever](bug-unread-body-no-timeout.md)
- [A server that could not verify tokens made its Go version current](bug-unready-go-server-becomes-current.md)
- [A mutation that was never sent expired](bug-unsent-mutation-expires.md)
- [A copy that only waited invalidated its original](bug-unused-copy-invalidates-original.md)
- [Updates behind a slow `Stale` or `Unchanged` callback counted as current](bug-update-behind-stale-callback.md)
- [After an upgrade, one lost region blocked all mutations of a new server](bug-upgrade-lost-region-blocks-mutations.md)
- [A stored bundle that does not load blocked the whole database](bug-upgrade-unloadable-bundle.md)
- [A clone of a volume can replace its original](bug-volume-clone-replaces-original.md)
- [Mutations that waited for a lock in doubt blocked their other rows](bug-waiting-mutation-starves-others.md)
- [A wide commit stayed locked on a node of the previous release](bug-wide-commit-locked-in-mixed-cluster.md)
- [The recovery of a wide transaction was quadratic](bug-wide-transaction-recovery.md)
- [An offline mutation ran as another user](bug-wrong-user.md)
- [The loss of a zone during a move stopped the region](bug-zone-loss-during-move.md)
- [After the loss of a zone, clients resumed after 6 to 9 s](bug-zone-loss-failover.md)
