# Bugs

Each file says how the bug was found, its cause, its fix and its test. The [known issues](../../docs/known-issues.md) list what is open.

- [A resumed import skipped rows that an operator had undone](abandoned-import-skips-rows.md)
- [An abandoned rebuild of the search indexes never started again](abandoned-rebuild-stays.md)
- [Canceled uploads of the Go client starved its other calls](abandoned-uploads-starve-calls.md)
- [An aborted call reports no effect, and another with its request id commits](abort-of-shared-request-id.md)
- [An aborted mutation's optimistic update reached the next user](aborted-update-reaches-next-user.md)
- [A call of an action wrote nothing, and nobody was told](action-call-is-lost-silently.md)
- [An action dropped the rest of a callback that it had not awaited](action-drops-unawaited-callback.md)
- [An action kept the body of every `fetch` until it ended](action-keeps-dropped-values.md)
- [The replies of actions, and their growth, escaped the shares](action-memory-not-charged.md)
- [An action's result reached the next user](action-result-reaches-next-user.md)
- [A scheduled action had its effect on a server that could not record it](action-starts-where-it-cannot-finish.md)
- [An action's timers took quadratic time](action-timers-take-quadratic-time.md)
- [An action on a silent server never ended](action-waits-for-silent-server.md)
- [A drained node became active after a swap of addresses](address-swap-erases-drain.md)
- [Admission refuses mutations on paths of over 250 ms (partly open)](admission-limits-long-paths.md)
- [`advance` to a future timestamp was never answered](advance-future-timestamp.md)
- [Stores whose addresses had all changed never found each other](all-addresses-change.md)
- [One anonymous client kept the others of its address waiting](anonymous-clients-share-a-queue.md)
- [An answered `fetch` with a signal was disconnected when its action returned](answered-fetch-is-disconnected.md)
- [`localeCompare` sorted by Unicode 6.2](apostrophe-collation.md)
- [Large appends kept their smallest window on a long path](append-window-on-long-path.md)
- [An archive without `archive.json` was healthy, and could not be restored](archive-without-marker.md)
- [Two archives with equal names shared one hold](archives-share-a-hold.md)
- [Code could catch the engine's limit of arguments](argument-limit-was-catchable.md)
- [An assignment before `const` threw a `TypeError`](assignment-before-const.md)
- [Requests to a completed async generator never settled](async-generator-queue.md)
- [`return()` through `yield*` left the inner iterator open](async-yield-star.md)
- [A burst of `authenticate` lines held gigabytes](authenticate-burst-memory.md)
- [One user's `authenticate` lines stalled other users](authenticate-burst-stalls-others.md)
- [Back failed a mutation from a visibilitychange listener](back-fails-listener-mutation.md)
- [The first timestamps after an outage were from its start](backdated-timestamps-after-outage.md)
- [A backfill followed the rows that writers appended](backfill-never-ends.md)
- [A backfill could skip rows after an unknown outcome](backfill-resumes-after-wrong-run.md)
- [A backup during the rewrite of a longer lifetime lacked rows](backup-during-extension-loses-rows.md)
- [A continuous backup that started during an outage exited](backup-exits-during-outage.md)
- [A cluster with many regions could not be backed up](backup-fails-with-many-regions.md)
- [A backup restored into a cluster that misread its records](backup-lacks-cluster-version.md)
- [`BigInt.asUintN` returned negative values](bigint-as-uint.md)
- [A comparison of a negative bigint and a negative float was reversed](bigint-comparison.md)
- [A bigint in a filter expression selected wrong rows](bigint-operand-selects-wrong-rows.md)
- [A function in a block assigned to a later `let`](block-function-before-let.md)
- [A Go mutation that blocked stopped its function for all callers](blocked-go-mutation-stops-its-function.md)
- [A Go query that blocked never ran again](blocked-go-query-never-runs-again.md)
- [A storage operation that never returned blocked every mutation](blocked-storage-hang.md)
- [Mutations of a server that reached only one storage node took up to 6 s](bridged-server-waits-for-relay.md)
- [`count()` failed for 30 s after a build or an import](bulk-jobs-outpace-folds.md)
- [A busy Go client did not recover from one stall](busy-go-client-loops-stale.md)
- [On Node.js 22 and later, a result could lose a U+FEFF, and later deltas corrupted it](byte-order-mark-dropped.md)
- [A full cache, or a reset, stopped all pushes of a server](cache-holds-mutex.md)
- [A mutation made before the first token committed as the next user](cached-mutation-runs-as-next-user.md)
- [A page that is cached while it creates the database blocks later pages](cached-page-blocks-database.md)
- [A page restored only part of its tab's stored mutations](cached-page-keeps-locks.md)
- [A cached page kept a user who had signed out](cached-page-keeps-user.md)
- [After Back while offline, the pending list omitted stored mutations](cached-page-omits-pending.md)
- [A cached page's last token undoes a sign-out](cached-token-undoes-sign-out.md)
- [After an outage of its link, a client's calls waited for TCP's backoff](calls-wait-for-tcp-backoff.md)
- [A cancelled rollback became current after a TypeScript deploy through a server of 9c81c87](cancelled-rollback-returns.md)
- [Cancellations postponed the takeover of a dead server's jobs](cancels-postpone-job-takeover.md)
- [A starting server needed the majority of the catalog's region](catalog-region-blocks-new-servers.md)
- [A catalog test waited for a feed update that never came](catalog-test-waits-for-feed.md)
- [With cgo, a storage node exceeds its memory budget](cgo-exceeds-memory-budget.md)
- [`readset changes` stayed on a failed server for two minutes](change-stream-stays-on-failed-server.md)
- [A changed recurring job skipped the occurrence during a restart](changed-schedule-skips-occurrence.md)
- [`chaos` put a majority in one zone, and then failed that zone](chaos-moves-a-majority-into-one-zone.md)
- [Chromium delays WebSockets after an outage](chromium-delays-dials.md)
- [A cleared storage dropped the queue of a running client](cleared-storage-drops-live-queue.md)
- [The client altered arguments, and showed the wrong optimistic update](client-alters-arguments-and-updates.md)
- [The client deleted stored mutations that had never run](client-deletes-unrun-mutations.md)
- [Clients waited for 30 s on one server while others were idle](clients-wait-beside-idle-servers.md)
- [A step of the storage clocks deleted the history of a continuous backup](clock-step-deletes-backups.md)
- [A short step of the clocks expired every request](clock-step-expires-all-requests.md)
- [No server took over a backfill after clocks were set back](clock-step-stalls-deploy-takeover.md)
- [Copies of a running cluster's directories stopped the original for good](clone-stops-original.md)
- [After a crash soon after two address changes, a majority served nothing](cluster-info-not-synced.md)
- [`cluster up` failed in a shell with `READSET_CERTS_DIR`](cluster-up-inherits-certs-dir.md)
- [A cold query never finished if storage was over 400 ms away](cold-query-on-long-round-trip.md)
- [Cold reads made the commits of their region time out](cold-reads-stop-commits.md)
- [Frequent changes of leader stopped the collection of versions](collection-restarts-with-leader.md)
- [Commands gave up before their timeout](commands-give-up-before-their-timeout.md)
- [A commit during a run was late without a stale notice](commit-during-run-late-without-stale.md)
- [A committed mutation was reported as rejected](committed-mutation-reported-rejected.md)
- [One of two continuous backups that started together exited](concurrent-backups-exit.md)
- [Two backups to one location both succeeded](concurrent-backups-overwrite.md)
- [Two `cluster init` commands made two clusters](concurrent-init-splits-cluster.md)
- [The confirmation of a restored mutation was not stored](confirmed-queue-deleted-without-locks.md)
- [The adaptive snapshot rate was removed without a replacement](constant-snapshot-rate.md)
- [A region in joint consensus elected no leader on current copies](copied-cluster-during-moves.md)
- [Two copies at new addresses waited for each other](copies-at-new-addresses.md)
- [A store that was copied after a downgrade was refused as corrupt](copy-after-rollback-refused.md)
- [A copy waited for a decommissioned node](copy-waits-for-decommissioned-node.md)
- [Mutations were refused after a wrong clock was corrected](corrected-clock-refused.md)
- [After a server's clock was corrected, every mutation of its clients failed](corrected-server-clock-fails-mutations.md)
- [The exit for a corrupt file did not name it](corrupt-log-not-named.md)
- [Concurrent mutations that count rows and insert one collapsed](count-then-insert-collapses.md)
- [A test of power losses deadlocked](crash-clone-deadlock.md)
- [A stepped range of weekdays counted Sunday twice](cron-counts-sunday-twice.md)
- [A cron job lost runs when daylight saving began](cron-skips-dst-day.md)
- [A single replica opened a truncated write-ahead log](damaged-dev-sweep.md)
- [Each kind of damage to each file of a node](damaged-file-sweep.md)
- [The dashboard ran a mutation twice](dashboard-mutation-runs-twice.md)
- [The table browser's Previous skipped rows after inserts](dashboard-previous-skips-rows.md)
- [`/dashboard` redirected out of a proxy's prefix](dashboard-redirect-drops-prefix.md)
- [A Go upgrade whose server died in its last step kept failing writes](dead-go-upgrade-stays-enforced.md)
- [One dead HTTP/2 connection failed every request to its host](dead-http2-connection-reused.md)
- [Decode errors in a storm of resets came from the test's link](decode-errors-in-reset-storm.md)
- [`node decommission` counted a dead node as remaining](decommission-counts-dead-node.md)
- [`node decommission` approved a node that had rejoined as a new store](decommission-reports-replaced-store.md)
- [Default values and the body used separate copies of a parameter](default-parameter.md)
- [Proxies with their defaults broke commands and pages](default-proxies-break-commands.md)
- [Listeners that defer their work start the next stale state](deferred-listeners-loop-stale.md)
- [An aborted lock in the job queue put the only server on standby](deferred-lock-causes-standby.md)
- [A Go server that is delayed before its first write replaces a later build of 9c81c87](delayed-first-write-replaces-later-old-version.md)
- [Delayed copies of requests for intents stopped a server's change feed](delayed-poll-stops-feed.md)
- [A deploy whose reply was lost took effect twice](deploy-applied-twice.md)
- [A deploy during a storage outage failed with `internal`](deploy-during-outage-internal.md)
- [A deploy during a run was late without a stale notice](deploy-during-run-late-without-stale.md)
- [A deploy ignored a router or recurring jobs that were not exported](deploy-ignored-declarations.md)
- [A deploy took most functions from a server with less free memory](deploy-leaves-partial-bundle.md)
- [A deploy stopped all calls while the servers loaded its bundle](deploy-stalls-all-servers.md)
- [A delayed reply dated a deploy before its command began](deploy-start-backdated.md)
- [After a deploy, a query waited for a lost region that only its old code read](deploy-waits-for-old-read-set.md)
- [Deploys made a recurring job skip occurrences](deploys-skip-recurring-job.md)
- [A deposed leader without followers kept its region unavailable for good](deposed-leader-blocks-election.md)
- [A deposed leader denied a committed request](deposed-leader-denies-committed-request.md)
- [A server at its limit of open files answered nobody](descriptors-run-out.md)
- [Under `readset dev`, saving a shorter lifetime removed rows](dev-edit-removes-rows.md)
- [`readset dev` answered before it had deployed its app](dev-ready-before-deploy.md)
- [A dial error outlasted the next delivery](dial-error-outlasts-delivery.md)
- [Dials keep their own link congested](dials-congest-their-link.md)
- [Dials after a silence kept handshakes slow for a minute](dials-outrun-handshakes.md)
- [A restore for earlier servers left a pause that stopped actions at the next upgrade](dormant-pause-of-actions.md)
- [A drain counted a voter whose disk had stalled](drain-counts-stalled-disk.md)
- [A drain could cut off the last HTTP response](drain-cuts-last-response.md)
- [Draining a leader removed the pins of its regions](drain-removes-pin.md)
- [`node drain` succeeded while another node was dead](drain-with-dead-node.md)
- [A move made a drained node a voter](drained-learner-becomes-voter.md)
- [A drained voter kept a region from regaining its zone spread](drained-voter-blocks-zone-spread.md)
- [A dropped index in a lost region delayed every deploy](dropped-index-delays-deploys.md)
- [An earlier TypeScript deploy replaced a pending Go upgrade](earlier-deploy-ends-go-upgrade.md)
- [A delayed deploy replaced a later one](earlier-deploy-replaces-later.md)
- [An earlier clock step disabled the guard of lifetimes](earlier-step-disables-clock-guard.md)
- [Many regions on busy cores caused an election storm](election-storm.md)
- [An election waited for its backoff after lost votes](election-waits-after-lost-votes.md)
- [`job cancel --failed --function ""` selected every failed job](empty-function-selects-all-jobs.md)
- [A backup that was killed at its manifest counted as finished](empty-manifest-blocks-resume.md)
- [A cluster captured empty nodes through a retired address](empty-node-joins-unlisted-cluster.md)
- [`cluster up` and `dev` did not restart after an early power loss](empty-secret-after-power-loss.md)
- [An empty node that was its own only seed was never rebuilt](empty-seed-never-rejoins.md)
- [The second of two equal files resumed the import of the first](equal-file-resumes-another-run.md)
- [Equal groups ran their members separately](equal-groups-rerun-separately.md)
- [A query got the failure of a run from before an acknowledged commit](error-from-older-snapshot.md)
- [Errors of the table API showed stored data to any caller](error-message-quotes-stored-value.md)
- [Functions that call `eval` used the wrong variable](eval-variables.md)
- [A graceful restart closed an `EventSource` for good](event-source-closed-by-refusal.md)
- [The header of an event stream was outside the memory budget](event-stream-header-uncharged.md)
- [A server that was cut off from storage kept its event streams](event-stream-on-isolated-server.md)
- [Event streams and pages left a failed server late](event-streams-leave-late.md)
- [A lock in doubt on an evicted key delayed the pushes of other keys](evicted-lock-blocks-herd.md)
- [After a burst, one slow action got its caller refused on an idle server](exemption-outlasts-its-cause.md)
- [Expired derived ids dropped a queue at a restart](expired-derived-ids-drop-queue.md)
- [The alert for expired requests missed ids over a day old](expired-requests-alert-is-silent.md)
- [A subscription to the oldest rows of an expiring table scanned all expired rows again and again](expired-rows-scanned-again.md)
- [`export --at ""` exported the current rows](export-at-empty-time.md)
- [One lock in doubt stopped the rescue of a healthy table](export-blocked-by-lost-region.md)
- [A finished export was gone after a power loss](export-lost-at-power-loss.md)
- [An export beside a lost region can lack a commit and have later ones](export-omits-earlier-commit.md)
- [An export replaced a file that appeared while it ran](export-overwrites-without-force.md)
- [The search of exports called a getter of the app](export-search-called-getter.md)
- [An export beside a lost region held half of a wide transaction](export-splits-wide-transaction.md)
- [A CSV export did not mark decimal text that a spreadsheet alters](export-unmarked-numbers.md)
- [Rows that awaited a longer lifetime were removed if no server ran](extension-protection-expires.md)
- [A client did not try the only healthy server after it lost its connection there](failback-omits-lost-server.md)
- [`mobile-clients` counted the returns from earlier faults](failbacks-counted-as-reconnects.md)
- [A server did not start while its identity provider was down](failed-discovery-ends-server.md)
- [A storage that began to fail blocked the queue](failed-storage-blocks-queue.md)
- [`fetch` behaved as `net/http` does](fetch-had-go-defaults.md)
- [A filter expression within `try` selected all rows or none](filter-catch-hid-builder.md)
- [A filter expression or a range silently dropped a condition](filter-ignored-condition.md)
- [Filters that the check missed gave wrong rows](filter-operator-on-field.md)
- [`||` on stored conditions, and a field name from data, selected wrong rows](filter-or-on-stored-conditions.md)
- [A filter missed rows without a field named `constructor`](filter-reads-inherited-property.md)
- [A request committed after its retry had got a final error](final-error-then-commit.md)
- [A new paginated list waited for the reply to an optimistic mutation](first-page-waits-for-reply.md)
- [The loss of the first segment of the write-ahead log went unnoticed](first-segment.md)
- [Import and export ignored the first signal while a pipe blocked](first-signal-ignored.md)
- [Mutations are not stored while the first `getToken` hangs](first-token-delays-storing.md)
- [One node with another cluster's disk captured servers](foreign-disk-captures-servers.md)
- [A forwarded call waited for a dead server, and a forwarded action outlived its caller](forwarded-call-outlives-a-server.md)
- [A frozen array was refused as a composite key](frozen-composite-key.md)
- [A frozen tab blocked the mutations of other tabs](frozen-tab-blocks-mutations.md)
- [Subscriptions that filled a connection got its mutations refused forever](full-connection-refuses-calls.md)
- [A continuous backup whose location was full never removed its expired files](full-location-keeps-expired-files.md)
- [A full storage blocked a mutation that had waited a day (partly open)](full-storage-blocks-old-mutation.md)
- [With a full storage, a disconnect deleted a queue unsent](full-storage-disconnect-drops-queue.md)
- [A full storage kept the last user after a sign-out](full-storage-keeps-last-user.md)
- [On a full storage, a reload after a brief connection loses stored mutations](full-storage-reload-loses-queue.md)
- [With a full storage, two tabs ran one queue twice](full-storage-runs-twice.md)
- [A function declared in one `case` was missing in another](function-in-switch.md)
- [`GET /v1/function` reported an outage as a defect](function-lookup-internal-error.md)
- [`Function.prototype.toString` omitted the source](function-source.md)
- [A function caught `[redacted]` in place of ordinary data](functions-caught-redacted-errors.md)
- [`for await` did not await `return()`](generator-close.md)
- [Some Go arguments were not checked](go-arguments-unchecked.md)
- [A cached token expired during a download in the Go client](go-cached-token-in-download.md)
- [A Go call outlived its context, and an action ran after Pause](go-calls-ignore-context-and-pause.md)
- [A `json.Number` read back as another number](go-decimal-rounded.md)
- [An embedded struct of an unexported type was not stored](go-embedded-field-not-stored.md)
- [The error of a Go write quoted the value](go-encoding-error-quotes-value.md)
- [A scheduled Go mutation could end every server, or stop all jobs](go-job-ends-or-blocks-servers.md)
- [`Get` refused a `readset.Key`](go-key-refused.md)
- [A narrower Go argument was not a breaking change](go-narrower-argument-accepted.md)
- [The Go client took a token with a numeric `jti` for another user](go-numeric-jti.md)
- [The Go client sent a queued mutation as the next user](go-queued-mutation-changes-user.md)
- [A Go client with slow callbacks on a long path never recovered](go-recovery-batches-overlap.md)
- [A Go upgrade could redefine a table of the TypeScript bundle](go-redefines-shared-table.md)
- [A Go version that never ran could replace a later one](go-replaced-upgrade-returns.md)
- [The Go client retried no call while a callback was blocked](go-retry-waits-for-callback.md)
- [`--rollback` did not cancel a Go upgrade in progress](go-rollback-during-backfill.md)
- [The documented rollback could not work for a Go app](go-rollback-order.md)
- [A string type with only `UnmarshalText` was not decoded by it](go-text-unmarshaler-skipped.md)
- [A Go upgrade never ended after a new server restarted](go-upgrade-livelocks-after-restart.md)
- [A Go upgrade could stop all TypeScript functions](go-upgrade-stops-typescript.md)
- [A Go version that ended while it loaded the bundle replaced a later one](go-version-ends-in-bundle-load.md)
- [Two Go builds ran under one version](go-version-of-another-executable.md)
- [A Go version that was replaced 101 upgrades ago became current again](go-version-returns-after-101-upgrades.md)
- [`runtime.Goexit` in a Go function ended its worker](goexit-ends-a-worker.md)
- [A group of slow queries ignored its minimum interval](group-ignores-minimum-interval.md)
- [A mutation in a group was answered after 10 s](group-outlasts-deadline.md)
- [A delay that grew gradually left results current on a quiet socket](growing-delay-not-stale.md)
- [A guarded read of `process.env` missed a variable that was set](guarded-read-missed-variable.md)
- [A leader handed over to a follower that was behind](handover-to-lagging-follower.md)
- [A leader with a stalled disk handed over to a replica that it had removed](handover-to-removed-replica.md)
- [HAProxy held a request to a lost machine for 3 minutes](haproxy-waits-for-lost-machine.md)
- [`HEAD /v1/subscribe` leaked a subscription](head-subscribe-leak.md)
- [The header limit was reported in plain text](header-limit-plain-text.md)
- [`status` was healthy right after a disk was erased](healthy-after-disk-replacement.md)
- [A replica that awaited its snapshot counted as a voter](healthy-while-replicas-lag.md)
- [`status` was healthy with two voters of a region in one zone](healthy-without-zone-spread.md)
- [A periodic heartbeat answered a Go client's first ping](heartbeat-answers-first-ping.md)
- [A periodic heartbeat made updates behind a slow callback count as current](heartbeat-ends-late-state.md)
- [A large personalized herd missed the 2 s bound while processors were idle](herd-misses-two-seconds.md)
- [The passes of a herd accumulated, and hid changes without a stale notice](herd-passes-accumulate.md)
- [The re-runs of a herd starved under continuous writes](herd-starves-under-writes.md)
- [A hidden React component reappeared with the previous user's data](hidden-component-shows-previous-user.md)
- [A hidden tab takes over a closed tab's queue late](hidden-tab-takes-over-late.md)
- [The goodput of a hot row collapsed under 1,200 writers](hot-key-collapses.md)
- [Two hot regions can keep one leader while a store leads none](hot-leaders-local-optimum.md)
- [Repeated writes to a large row ended the patching of its readers](hot-row-was-not-patched.md)
- [A hot write delays its bystanders on the fleet (open)](hot-write-delays-bystanders.md)
- [The manual did not say that the indexes behind a hotfix become active](hotfix-leaves-active-indexes.md)
- [After a hotfix during a Go index build, no bundle could be deployed](hotfix-orphans-go-index.md)
- [Code went live before an index whose name had a letter outside ASCII](hotfix-precedes-its-index.md)
- [Hydration used the live connection state](hydration-uses-live-state.md)
- [An anonymous caller read and used up the admin's idempotency keys](idempotency-keys-shared-with-admin.md)
- [A copy of the identity lacked its custom claims](identity-copy-lacked-claims.md)
- [Idle stores pinged the system leader, and a test had been eased for it](idle-pings.md)
- [Sockets without a request kept health checks out](idle-sockets-fill-reserve.md)
- [The branches of an `if` shared a scope](if-branch-scope.md)
- [`--ignore-column Note` also dropped the field `note`](ignore-column-drops-field.md)
- [Some failures of the engine were retried without end, or panicked](ignored-engine-errors.md)
- [One caller's sockets could make a server shed all other clients](ignored-pings-shed-clients.md)
- [A round trip through a spreadsheet moved times by up to 83 minutes](import-accepts-rounded-times.md)
- [An import altered text without an error](import-alters-text.md)
- [An import batch committed twice](import-batch-applied-twice.md)
- [An import piped to `head -1` kept its progress](import-dies-within-its-summary.md)
- [An import merged its own rows after a deploy changed the primary key](import-loses-rows-after-key-change.md)
- [An import counted expired rows as imported, and a merge removed live rows](import-reports-expired-rows.md)
- [One request of 1 MB allocated 4 GB](in-values-exceed-memory.md)
- [A deposed leader reported restored rows as absent](ingestion-leaves-fence.md)
- [`cluster init` created a second cluster beside moved disks](init-beside-moved-disks.md)
- [A new cluster did not form while two of five seeds were silent](init-with-silent-minority-never-forms.md)
- [The repetition of an import that was killed at its end undid writes](interrupted-finish-undoes-writes.md)
- [An interrupted import could not be repeated](interrupted-import-cannot-resume.md)
- [A batch committed after its import had ended](interrupted-import-commits-later.md)
- [An interrupted `region merge` kept two voters in one zone](interrupted-merge-pins-voters.md)
- [A restore that was resumed after 10 minutes had lost its expired rows](interrupted-restore-removes-expired-rows.md)
- [A time with the offset +24:00 was stored](invalid-time-offset-breaks-queries.md)
- [A server that was cut off from storage accepted HTTP callers, and held them](isolated-server-holds-http-callers.md)
- [The clients of an isolated zone moved late, beside the backlog of the outage](isolated-zone-moves-late.md)
- [A chain of iterators overflowed the Go stack](iterator-chain-crash.md)
- [A backlog of jobs kept the key of every due job](job-backlog-keeps-every-key.md)
- [A burst of jobs on one row collapsed, and stopped all other jobs](job-burst-on-one-row.md)
- [A job that was canceled during an unfinished restore ran](job-commands-during-restore.md)
- [`job list` could not finish beside a lost region](job-list-stops-at-lock-in-doubt.md)
- [A job ran while `isPast` of its due time was false](job-runs-before-its-time-is-past.md)
- [A standby took over the jobs after up to 3 s](job-takeover-late.md)
- [Jobs that waited for a lost region stopped all jobs](jobs-blocked-by-lost-region.md)
- [`READSET_JOIN` overrode `--url` and `--data-dir`](join-variable-overrides-argument.md)
- [Some key rotations of a provider were not followed](key-rotation-not-followed.md)
- [A token waited for a second fetch of a key that had arrived](known-key-refused.md)
- [A labeled function caused a `SyntaxError`](labeled-function.md)
- [A copy that missed a move waited for a deleted replica](lagging-copy-after-move-has-no-leader.md)
- [A large call closed a connection that was full of subscriptions](large-call-closes-full-connection.md)
- [A large mutation on a slow link never committed](large-commit-on-slow-link.md)
- [Overlapping large commits kept a region from splitting](large-commits-prevent-split.md)
- [Some large integers were stored as other integers](large-integer-rounded.md)
- [Large queries got nearly all large mutations refused](large-queries-starve-large-mutations.md)
- [One large stored mutation blocked its user's queue for good](large-record-blocks-queue.md)
- [Concurrent large queries never ended on a slow link](large-replies-livelock.md)
- [A result that was too large for a moment ended its subscription](large-result-ends-subscription.md)
- [A mutation with too large a result had no rate limit](large-result-skipped-rate-limit.md)
- [A mutation above the transaction limit had no rate limit](large-transaction-skipped-rate-limit.md)
- [A large value on slow links caused elections](large-value-on-slow-link.md)
- [A late batch undid writes after the import of an edited file](late-batch-undoes-next-import.md)
- [A copy that started late waited for a discarded copy](late-copy-waits-for-discarded-copy.md)
- [A mutation that could not be stored ran after a later one](late-key-reorders-queue.md)
- [A late manifest left a damaged full backup in an archive](late-manifest-damages-archive.md)
- [A query that outlasted its connection left a memory charge](late-reply-leaks-charge.md)
- [Results were late without a stale notice](late-result-without-stale.md)
- [A subscription without a first result could wait 3 s for its stale notice](late-stale-before-first-result.md)
- [A closed client's late write made a mutation run twice](late-write-after-close-runs-twice.md)
- [A new subscription first showed a value without an acknowledged commit](later-subscription-misses-commit.md)
- [Moving a leader kept a region in two zones for ten minutes](leader-move-blocks-zone-spread.md)
- [Followers had no check of a leader on a live store](leader-without-progress.md)
- [`mobile-clients` saturated the thread that delays its packets](link-model-saturates.md)
- [A server whose link is slower than the feed does not catch up](link-slower-than-feed.md)
- [A running continuous backup was reported as damaged](listing-misses-a-segment.md)
- [`loadMore` postponed the stale mark of held-back pages](load-more-delays-stale.md)
- [`loadMore` undid the update of a mutation in flight](load-more-drops-optimistic-update.md)
- [`loadMore` restarted the server's stale timer](load-more-restarts-server-timer.md)
- [`loadMore` took its cursor from an optimistic update](load-more-uses-optimistic-cursor.md)
- [A subscription's timestamp fell to 0 after `setAuth`](loading-state-resets-timestamp.md)
- [A sort of long strings with `localeCompare` timed out](locale-sort-times-out.md)
- [Runs that waited for a lock in doubt exhausted the server](lock-in-doubt-exhausts-server.md)
- [A lock in doubt kept a healthy region from splitting](lock-in-doubt-prevents-split.md)
- [One lock in doubt stopped collection in a healthy region](lock-in-doubt-stops-collection.md)
- [Waiters for a lock in doubt blocked another server's mutations](lock-waiters-block-mutations.md)
- [A continuous backup continued on older copies of the disks](log-continues-across-rollback.md)
- [A log that ran across a restore offered half-restored times](log-covers-unfinished-restore.md)
- [One bit in a chunk header ended a Pebble log early](log-number-bit-flip.md)
- [The log of a continuous backup was a round trip behind for each region](log-reads-regions-serially.md)
- [A long backup of a busy cluster always failed](long-backup-fails-under-load.md)
- [A query with over 10 s of storage reads got neither a result nor an error](long-cold-query-never-finishes.md)
- [A download of over 40 s was dropped as silent](long-download-dropped.md)
- [One user's long first run blocked the other users of a query](long-run-blocks-other-users.md)
- [Validation outlasted the timeout of its locks](long-validation-times-out.md)
- [A longer lifetime applied although it was refused, and missed rows although it was accepted](longer-lifetime-precedes-its-deploy.md)
- [A longer lifetime brought back rows that had expired](longer-lifetime-revives-rows.md)
- [A closure in a loop saw the next iteration's variable](loop-closure.md)
- [The runbook for a lost majority brought back deleted rows](lost-majority-runbook-restores-deleted-rows.md)
- [A lost region of the job queue stopped all later jobs](lost-queue-region-stops-jobs.md)
- [A lost region prolonged the stale marks of a Go client's other subscriptions](lost-region-delays-go-recovery.md)
- [One lost region turned off read-ahead for all keys](lost-region-disables-read-ahead.md)
- [Large mutations that waited for a lost region delayed the pushes of healthy tables](lost-region-holds-run-memory.md)
- [A lost region of request records stalls mutations of other keys](lost-request-region.md)
- [`Date` did not read a timestamp with a lowercase `t` or `z`](lowercase-timestamp.md)
- [A damaged MANIFEST dropped flushed rows](manifest-bit-flip.md)
- [Pages of the manual contradicted each other, and two bounds were missing](manual-contradicts-itself.md)
- [A manual split below cluster version 10 was merged away later](manual-split-below-merges.md)
- [A mutation of 5,000 rows timed out while an aggregate index was built](markers-read-one-by-one.md)
- [A replica that applied a merge during a snapshot kept rows without a region](merge-during-snapshot.md)
- [`import --merge` failed halfway on a duplicate within its file](merge-import-writes-before-duplicate.md)
- [Each split and merge multiplied a region's outcomes](merge-multiplies-outcomes.md)
- [The rows that a source had recently deleted were never swept](merge-skips-collection.md)
- [After any write, a range with a large `in` timed out](merged-scan-seeks-every-span.md)
- [Without its manifest marker a node deleted its tables and kept its store id](missing-manifest-marker.md)
- [A missing or shortened Pebble log left a gap in the rows](missing-pebble-log.md)
- [One file was read with both decimal separators](mixed-decimal-separators.md)
- [A move that met a merge blocked all changes of a region's membership](move-during-merge.md)
- [A `region move` to a dead node blocked the repair of its region](move-to-dead-node-blocks-repair.md)
- [After a storage outage, clients of an isolated server wait over 3 s beside a working one](move-waits-after-outage.md)
- [All readers of a row ran at its former expiry](moved-expiry-ran-all-readers.md)
- [Balancing undid `region move` after a change of leader](moved-region-loses-pin.md)
- [After a zone's isolation, each moving client dialed every server](moves-dial-every-server.md)
- [A mutation made just before pageshow committed as the previous user](mutation-before-pageshow.md)
- [A mutation failed for good on data that an acknowledged commit had replaced](mutation-error-from-older-snapshot.md)
- [An attempt of a mutation took far longer than 10 s](mutation-outlasts-its-timeout.md)
- [A mutation waited for a locked key that only old data led to](mutation-waits-for-replaced-key.md)
- [Invalid UTF-8 in a nested `readset.Field` was replaced](nested-field-replaced-invalid-text.md)
- [Invalid UTF-8 in a nested Go string was replaced](nested-invalid-unicode.md)
- [A Go upgrade did not check values whose type kept its name](nested-struct-unchecked.md)
- [Results that waited in a proxy or a router counted as current](network-backlog-not-stale.md)
- [The client after `close()` overtook the stored queue](next-client-overtakes-queue.md)
- [After a rolling restart, nginx refused WebSockets for minutes](nginx-marks-restarted-servers.md)
- [The documented nginx ran an HTTP action twice](nginx-repeats-http-action.md)
- [Behind the documented nginx, a lost machine cost half of all requests 60 s](nginx-waits-for-lost-machine.md)
- [`Eq(nil)` missed the rows whose indexed map element was a nil pointer](nil-map-element-was-not-found.md)
- [`NODE_ENV` was `development` in production](node-env-was-development.md)
- [In Node, a group above 100 MiB never arrived](node-large-group-livelock.md)
- [A Node.js process loses its queued mutations when it ends (an assumption)](node-queue-in-memory.md)
- [A queue from an offline start was deleted after a restart](offline-queue-deleted-after-restart.md)
- [A retry ran again after the restore of a version 1 backup](old-backup-retry-runs-twice.md)
- [A client of 9c81c87 repeated its own mutation after a newer client had sent it](old-client-repeats-claimed-record.md)
- [An empty node ended the wait of an old copy](old-copy-with-unmounted-witness.md)
- [Text in an older CSV export was imported as a number](old-csv-export-changes-text.md)
- [A deploy through a server of 9c81c87 erased a recorded Go version](old-deploy-erases-go-version.md)
- [An old copy of a store voted while its only witness was down](old-disk.md)
- [A job of release 9c81c87 failed after the upgrade of an unchanged Go app](old-job-arguments-refused.md)
- [An unchanged Go app missed rows whose key has a normalizing `UnmarshalText`](old-key-unreachable-after-upgrade.md)
- [After a partition, an old label ended `stale` for up to 240 ms](old-label-ends-stale-after-partition.md)
- [A lock in doubt delayed the pushes of other keys once it was 10 s old](old-lock-blocks-herd.md)
- [A node on its disk from before a restore made servers hang](old-node-returns-after-restore.md)
- [A paginated list showed its old rows under a later label](old-pages-under-later-label.md)
- [A request id older than `--request-retention` still ran](old-request-id-runs.md)
- [`--rollback` on a binary of 9c81c87 cannot end the pause of an upgrade](old-rollback-cannot-end-pause.md)
- [A rollback between two builds of 9c81c87 let a refused Go version become current](old-rollback-revives-refused-go-version.md)
- [The second Go upgrade checked no rows if an old server finished the first](old-server-disables-upgrade-check.md)
- [A tab of 9c81c87 dropped a mutation that a newer tab had stored](old-tab-drops-new-record.md)
- [A commit that arrived after a newer one was late without a stale notice](older-commit-loses-its-age.md)
- [A mutation of the oldest rows of an expiring table never ended](oldest-expiring-row-never-commits.md)
- [One user's calls had the mutations of all others refused](one-caller-stops-mutations.md)
- [Every request waited for a relay that was down](only-relay-down.md)
- [A pinned value from before an outage was shown as current](optimistic-pin-clears-stale.md)
- [An optimistic update was applied over its own commit](optimistic-update-shown-twice.md)
- [Without Web Locks, another tab overtakes a mutation that is only in memory](other-tab-overtakes-unstored-mutation.md)
- [A deploy that started during an outage was refused as older than the previous one](outage-backdates-deploy.md)
- [An outdated result ended `stale` until the next check](outdated-result-ends-stale.md)
- [An outdated store at a new address leaves a silent node behind](outdated-store-leaves-its-old-address.md)
- [A token with an `nbf` of 1e19 was accepted](overflowing-not-before.md)
- [In overload clients left healthy servers, and goodput fell to zero](overload-collapses.md)
- [Goodput collapses when a limited link to storage is overloaded](overload-on-limited-link.md)
- [In overload the most frequent function was starved](overload-starves-frequent-function.md)
- [A heap that no longer fits was retried without end](oversized-heap-retries-forever.md)
- [A result that could never fit made its client reconnect without end](oversized-reply-reconnects-forever.md)
- [A result above 64 MiB fails only after all its reads](oversized-result-fails-late.md)
- [Pages lost the focus, and two views of the dashboard misled](pages-lose-focus.md)
- [The market and the dashboard reported outcomes that had not happened](pages-misreport-outcomes.md)
- [`loadMore` in an outage cleared `isStale` and froze optimistic updates](paginated-load-more-state.md)
- [A paginated list showed duplicates after its order flipped](pagination-order-change.md)
- [A paginated list stayed failed after a deploy was rolled back](paginator-ends-after-rollback.md)
- [A parent caught the memory limit and the stack overflow of its subquery](parent-catches-subquery-limit.md)
- [Large calls took a server and its storage nodes beyond `--memory`](parts-exceed-memory-budget.md)
- [A patch with a class instance wrote nothing](patch-ignores-getters.md)
- [The delay of a re-run and the silence of its server add up](pause-adds-to-server-delay.md)
- [A server of the current Go version exited with "a later deploy replaced this one"](paused-peer-exits-after-typescript-deploy.md)
- [Damage near the end of Pebble's log rolled a replica back](pebble-log-bit-flip.md)
- [A failed deploy of an index stopped the inserts into an available table](pending-index-blocks-table.md)
- [A pin kept voters that no operator had chosen](pin-covers-other-voters.md)
- [Stalled clients kept their link congested, and left healthy servers](pings-keep-a-link-congested.md)
- [A reload on plain HTTP lost the queue](plain-http-queue-in-memory.md)
- [A test of the VM pool failed by chance](pool-test-depends-on-chance.md)
- [54 powers of two print with an extra digit (an assumption)](power-of-two-digits.md)
- [Prefetched rows counted against the read limit](prefetch-counts-against-read-limit.md)
- [A run waited for a lock on a key that it had only prefetched](prefetch-waits-for-unread-lock.md)
- [The cancellation of presumed mutations was lost](presumed-cancellation-is-lost.md)
- [The only client of an isolated server can stay for seconds if another server is isolated too](probe-repeats-isolated-server.md)
- [Providers' keys were dropped for their metadata](provider-keys-dropped-for-metadata.md)
- [Keys that were fetched over plain HTTP verified tokens](provider-keys-redirect-to-http.md)
- [Behind a proxy, replies did not overtake and slow readers skipped nothing](proxy-buffers-delay-replies.md)
- [Behind a proxy, one anonymous client used up the limits of all](proxy-shared-one-rate-limit.md)
- [Compilation took quadratic time](quadratic-compilation.md)
- [A one-shot query over HTTP got the final error of another caller's older run](query-gets-failure-of-older-run.md)
- [A query that read only the time was never marked stale](query-without-reads-is-never-stale.md)
- [Tests in virtual time could crash under the race detector](race-detector-crashes-on-due-timers.md)
- [The Go client closed the connection that it had chosen](race-discards-its-fallback.md)
- [The filter of key groups took prefix ranges over 80 bytes](range-filter-exceeds-bytes.md)
- [Inserts starved a mutation that read a range up to `Date.now()`](range-until-now-starves.md)
- [A loop over `near` or `search` missed a row that the mutation had written](ranked-loop-missed-written-row.md)
- [A rate limit admitted one call too many after an outage](rate-limit-refills-by-stale-stamp.md)
- [The client never connected in React Native](react-native-globals.md)
- [A readiness check delayed the exit of a stopped server](readiness-check-delays-exit.md)
- [The callbacks that ended a stale state started the next one](recovery-callbacks-loop-stale.md)
- [Each occurrence of a recurring action replaced its failed run](recurring-action-replaces-failed-run.md)
- [A recurring job ran twice after a pause that began with its run](recurring-job-runs-twice-after-pause.md)
- [Recurring jobs kept their old schedules for a second after a deploy](recurring-jobs-follow-deploy-late.md)
- [A lost queue region stopped all recurring jobs that a deploy changed](recurring-jobs-share-an-update.md)
- [One recurring run in doubt stopped all recurring jobs](recurring-run-in-doubt-stops-others.md)
- [Variables and causes reached callers and the log](redaction-missed-encodings.md)
- [A variable with a line break was not redacted once it was in a URL](redaction-misses-trimmed-value.md)
- [A Go query that inspected a `readset.Field` by reflection had wrong results](reflection-saw-origin-of-field.md)
- [The refusal of a retry said that the mutation did not commit](refusal-denies-earlier-commit.md)
- [After a restore, the retry of a committed mutation got `not_found`](refusal-hides-restored-commit.md)
- [A refused request for changes was repeated every 25 ms](refused-fetch-no-backoff.md)
- [Each start of a refused Go upgrade paused the running servers](refused-go-upgrade-pauses-servers.md)
- [A refused Go version retired one that started earlier](refused-go-version-retires-earlier.md)
- [The restarts of a refused Go server canceled TypeScript deploys](refused-restart-cancels-deploy.md)
- [Restarts of a refused Go build ended the pause of the corrected one](refused-restarts-block-go-upgrade.md)
- [A refused `--rollback` let a plain restart replace a later Go version](refused-rollback-reorders-go-versions.md)
- [A refused first Go upgrade from a97cea8 leaves no server](refused-upgrade-from-a97cea8-leaves-no-server.md)
- [`region list` omitted regions without saying so](region-list-omits-regions.md)
- [A subscription with a minimum interval was pushed early after a regrouping](regrouped-interval-pushed-early.md)
- [After a reload, another user's first token did not cancel presumed mutations](reload-hides-other-users-token.md)
- [The scenario `removed-leader` missed its setup in 1% of seeds](removed-leader-setup.md)
- [A repair did not end under sustained writes](repair-never-ends-under-writes.md)
- [A repair never ended on a link of 10 to 40 Mbit/s](repair-on-slow-link.md)
- [A repair started again after its recipient restarted](repair-starts-again.md)
- [A new call of a Go query got an old timeout after its row had been repaired](repaired-row-keeps-function-timeout.md)
- [A repeated request was told "the action did not start" after the action had run](repeated-action-was-told-it-did-not-start.md)
- [The advised repetition of `import --restart` undid writes](repeated-restart-undoes-writes.md)
- [A repeated `restore --at` mixed two full backups](repeated-restore-mixes-full-backups.md)
- [A second `setAuth` while offline turned the stored queue off](repeated-set-auth-loses-queue.md)
- [The repetition of a failed sign-out removed a later sign-in](repeated-sign-out-removes-sign-in.md)
- [Repeating an interrupted import from standard input duplicated rows](repeated-stdin-import.md)
- [A TypeScript `replace` erased a field that a Go upgrade had added](replace-erased-undeclared-field.md)
- [Replaced bundles took the memory of the next one](replaced-bundles-stay-in-memory.md)
- [Replacing an expired derived id ran a mutation twice](replaced-derived-id-runs-twice.md)
- [After Back, a stored mutation of the only user fails](replaced-get-token-fails-mutation.md)
- [A replaced machine returned, and fought its successor](replaced-machine-returns.md)
- [Replies kept a connection's updates from being sent](replies-starve-updates.md)
- [A request id in the future blocked the restore of a log](request-ahead-blocks-restore.md)
- [A region of request records never split by size](request-records-never-split.md)
- [After an overload, slow calls blocked all other calls of their client](request-window-blocks-healthy-calls.md)
- [A large reservation blocked rows that its mutation never touched](reservation-covers-unrelated-rows.md)
- [A killed server's reservation blocked its rows for up to 10 s](reservation-outlives-server.md)
- [A reset socket cost its client two resumes](reset-costs-two-resumes.md)
- [A reset of 8 million cached ranges stalled their readers for 17 s](reset-stalls-its-readers.md)
- [The pattern of a rest parameter counted toward `length`](rest-pattern-length.md)
- [`import --restart` duplicated rows after a resumed import](restart-duplicates-rows.md)
- [A restart forgot a pending sweep](restart-forgets-sweep.md)
- [A restored cluster finished the deploy that the restore was to discard](restore-activates-discarded-deploy.md)
- [A restore to a mutation's timestamp omitted that mutation](restore-omits-group.md)
- [A restored cluster skipped the rest of a backfill](restore-skips-backfill.md)
- [A restored copy called real services](restored-copy-runs-actions.md)
- [`export --at` soon failed in a restored cluster without lifetimes](restored-state-expires-early.md)
- [The type of a result said `Date` where the client gets a string](result-type-keeps-date.md)
- [A resumed import rewrote its rows after a deploy](resume-after-deploy-undoes-claims.md)
- [The clients of a silent server got their next result after more than 2 s](resume-after-silent-servers.md)
- [A resume ended a subscription whose function was removed](resume-ends-subscription.md)
- [A resume on the same server ran its query again](resume-repeats-its-query.md)
- [Resumed subscriptions were refused for load](resumed-subscriptions-refused.md)
- [A closed subscription subscribed again](retry-timer-subscribes-after-close.md)
- [The request id in a rewritten record of 9c81c87 expires unsent](rewritten-id-expires-unsent.md)
- [A rollback that was still scanning replaced a later build of 9c81c87](rollback-replaces-later-old-deploy.md)
- [A route was chosen by one reading of a request, and its handler used another](routes-trusted-unchecked-input.md)
- [A row was absent until the rewrite of a longer lifetime reached it](row-absent-during-extension.md)
- [A write ignored a row's `toJSON`](row-to-json.md)
- [The memory of runs is outside the budget of clients](run-memory-not-charged.md)
- [Replacing the certificate authority fired a critical alert](runbook-fires-restart-alert.md)
- [Two processes on one storage ran a mutation twice](runs-twice.md)
- [An archive under an S3 prefix with `//` could not be restored](s3-prefix-not-cleaned.md)
- [A stalled S3 download hung a restore](s3-read-without-timeout.md)
- [Servers of two releases were both current, and answered differently](same-go-version-two-answers.md)
- [A job that committed during an attempt on its lock never ran](scheduled-job-never-runs.md)
- [A search for a Korean name returned other names](search-confuses-korean-words.md)
- [A search missed words with variation selectors or some vowel marks](search-keeps-marks.md)
- [A search missed `Acme™`](search-misses-word-before-symbol.md)
- [A row could not be searched by its own address or id](search-refuses-own-text.md)
- [A second client replaces the tab's session, and a stored mutation fails](second-client-replaces-session.md)
- [A second deploy skipped the first occurrence of a job](second-deploy-skips-occurrence.md)
- [A second longer lifetime brought back rows that had expired under the first](second-extension-revives-rows.md)
- [A second failure sent half of the clients to the fullest server, and their moves hung there](second-failover-fills-one-server.md)
- [Queued mutations started after their token had expired](sequence-runs-after-expiry.md)
- [Later mutations of a sequence committed after a malformed one](sequence-skips-malformed-mutation.md)
- [One server's wrong clock made a job early, or hours late](server-clock-moves-jobs.md)
- [One server's clock stopped a recurring job on all servers](server-clock-step-stops-recurring-jobs.md)
- [A server that outlived a rollback of all stores answered from the discarded history](server-outlives-rollback.md)
- [A listener inside `setAuth` acted as the previous user](set-auth-listener-old-identity.md)
- [A slow shared query waited for the other work of its first subscriber](shared-query-waits-for-first-subscriber.md)
- [A sign-out was not stored](sign-out-skips-write.md)
- [A process whose seeds were all silent logged no cause](silent-seeds-are-not-logged.md)
- [Slow callbacks got ever older results as current](slow-callback-not-stale.md)
- [A slow disk kept its leaderships after those of its peers had been slow](slow-disk-has-no-successor.md)
- [A backlog of slow jobs outlasted its snapshots and leases](slow-job-backlog-outlasts-snapshots.md)
- [Slow jobs on one row delay the writes of clients to it](slow-jobs-delay-writes.md)
- [Commits took no relay around a slow link](slow-link-gets-no-relay.md)
- [A large result on a slow link never arrived](slow-link-livelock.md)
- [A server on a slow link kept its clients if they were one caller](slow-link-of-one-caller.md)
- [On a slow path, old results stayed unmarked for up to 6 s longer](slow-path-delays-stale.md)
- [TypeScript results stay stale at a round trip of 1.1 s](slow-path-stays-stale.md)
- [A slow reader got every old value, and was then dropped](slow-reader-dropped.md)
- [One caller's costly re-runs delayed another caller's cheap one](slow-reruns-delay-bystander.md)
- [A slow server kept its clients, since its pushes were rarely late](slow-server-is-never-late.md)
- [A slow server kept its event streams, and shed its other clients too late](slow-server-keeps-clients.md)
- [Slow `Stale` callbacks delay the marks of other subscriptions](slow-stale-callbacks-delay-marks.md)
- [A slow storage let a new mutation overtake the stored queue](slow-storage-reorders-queue.md)
- [Two slow voters of the system region delayed every timestamp](slow-system-voters.md)
- [A small disk received replicas with under 2 GiB free](small-disk-has-no-reserve.md)
- [A resumable snapshot never passed a key at which rows were appended](snapshot-follows-appended-rows.md)
- [The soak run judged the disk while request records still grew](soak-keeps-request-records.md)
- [A split at many keys hid commits from an export](split-omits-outcomes.md)
- [A hang-up of a closed socket kept another client from ever moving](stale-hang-up-pins-a-client.md)
- [A Go client's stale marks waited for the callbacks of withheld updates](stale-mark-waits-for-withheld-update.md)
- [Listeners missed changes of `isStale`, and the demo's test waited 30 s](stale-marks-miss-listeners.md)
- [An empty region kept its size, and never merged](stale-region-size.md)
- [A stalled Go client skipped the `Stale` update before a late value](stalled-client-skips-stale.md)
- [Stalled mutations searched the log of writes every 50 ms](stalled-mutations-poll-the-log.md)
- [A leader that was blocked in a write to Pebble kept its region](stalled-pebble-sync.md)
- [Mutations that needed a stalled region kept others on the same key waiting](stalled-transactions-hold-turns.md)
- [One user of a lost region blocked a per-user query for all users](stalled-user-blocks-other-users.md)
- [An action that had started was refused the capacity to finish](started-action-is-refused-capacity.md)
- [An action that had run was reported as not started](started-action-reports-a-refusal.md)
- [The starter page showed an old query error during an outage](starter-error-hides-outage.md)
- [`status` did not say why an original and a copy formed no majority](status-hides-waiting-copy.md)
- [A step of the clocks during a stop of all voters was followed (partly open)](step-during-stop-is-followed.md)
- [A Go server that was stopped during a storage outage left the others paused](stop-during-outage-keeps-pause.md)
- [The stopped clock of an app's tests moved with each call](stopped-clock-drifts.md)
- [A stopped server made its Go version current](stopped-go-server-becomes-current.md)
- [A Go version that was stopped before its proposal replaced a later one](stopped-go-version-replaces-later.md)
- [Stopping one `--rollback` server in the first Go upgrade ended the other](stopped-peer-ends-rollback.md)
- [A seed kept its vote after it had stopped](stopped-seed-keeps-its-vote.md)
- [Clients avoided a healthy server for a minute after an outage of storage](storage-outage-sheds-clients.md)
- [A damaged store of an earlier release opened unchecked](store-without-inventory.md)
- [Stored results were outdated, lost, or kept after a sign-out](stored-results-outlive-their-source.md)
- [Rows between two stray quotes were dropped](stray-quotes-drop-rows.md)
- [A change stream resumed on a restored cluster](stream-continues-across-restore.md)
- [A change stream continued on older copies of all disks](stream-continues-across-rollback.md)
- [Restarts of servers with change streams blocked backups for an hour](stream-holds-block-backups.md)
- [A quiet stream could not resume after a partition of minutes](stream-loses-hold-in-partition.md)
- [A stream could not resume once one of its tables was dropped](stream-of-dropped-table.md)
- [Two subqueries of one parent evicted each other](subqueries-evicted-each-other.md)
- [Go's goodput in overload seemed to have fallen](suspected-loss-of-overload-goodput.md)
- [After a suspension, listeners learned late that their result was stale](suspension-delays-stale-notice.md)
- [A follower that swept during a resumable snapshot brought a deleted row back](sweep-during-snapshot.md)
- [A sweep missed the last writes of a period](sweep-misses-last-writes-of-a-period.md)
- [10,000 tables could not be deployed](table-limit-unreachable.md)
- [The test harness ordered ids and jobs randomly, and listed no recurring job](test-harness-order.md)
- [Tests that depended on the schedule](tests-depend-on-the-schedule.md)
- [An IP address set a file's decimal separator](text-cell-sets-decimal-separator.md)
- [Behind a throttled link, the stale mark came after 2.1 to 3.1 s](throttled-link-late-stale.md)
- [A query that kept throwing kept the cause of its first failure](thrown-detail-was-outdated.md)
- [`--at` omitted earlier commits while timestamps were ahead of the clocks](time-of-day-omits-commits.md)
- [After an outage the database's time stayed behind, and functions trusted it](time-stays-behind.md)
- [Times before 1970 differed from Node.js in 95 zones](time-zones-before-1970.md)
- [A mutation that exceeded its time limit got `unavailable` on every retry](timed-out-mutation-retries-forever.md)
- [`region split --table` ignored `--timeout`](timeout-flag-ignored.md)
- [A token expired during a long download](token-expires-in-download.md)
- [An upload that outlasted a token was retried forever](token-expires-in-upload.md)
- [A token refresh restarted the wait for `stale`](token-refresh-delays-stale.md)
- [Concurrent uploads never finished if their token expired](token-waits-behind-uploads.md)
- [A secret from top-level code was the same in every cluster](top-level-secrets-were-fixed.md)
- [A torn sector kept a store from opening](torn-sector.md)
- [Totals were stored as rows](total-row-imported.md)
- [An internal transaction did not recognize its own commit](transact-misses-own-commit.md)
- [A transaction returned the result of its last run, and not of the run that committed](transaction-returns-result-of-last-run.md)
- [Transactions in doubt got the writes of healthy regions refused](transactions-in-doubt-refuse-writes.md)
- [Import and export waited without end for a paused server](transfer-hangs-on-paused-server.md)
- [A truncated CSV file is imported (an assumption)](truncated-csv.md)
- [Two nodes of one region could both be drained](two-drained-nodes-lose-majority.md)
- [Clients waited for each silent server in turn](two-silent-servers.md)
- [Uncached queries wait once when a region fails (open)](uncached-query-waits-for-lost-region.md)
- [One socket held gigabytes outside the memory budget](uncharged-request-fields.md)
- [One undecodable job aborted `job list`](undecodable-job-aborts-list.md)
- [The checker did not judge a subscription that was closed without its update](undelivered-updates-not-judged.md)
- [A number in a union column ignored the decimal separator](union-column-decimal.md)
- [A unique index went live over a duplicate that was about to expire](unique-backfill-overwrites-expiring-entry.md)
- [A token with an unknown key held back its socket's updates](unknown-key-blocks-output.md)
- [A killed server's unprepared locks lasted 5 s](unprepared-locks.md)
- [A refused request with an incomplete body held its connection for ever](unread-body-no-timeout.md)
- [A server that could not verify tokens made its Go version current](unready-go-server-becomes-current.md)
- [Errors that no client could retry were replicated writes](unretryable-errors-were-stored.md)
- [A mutation that was never sent expired](unsent-mutation-expires.md)
- [A copy that only waited invalidated its original](unused-copy-invalidates-original.md)
- [Updates behind a slow `Stale` or `Unchanged` callback counted as current](update-behind-stale-callback.md)
- [The upgrade ended the change streams of a restored cluster](upgrade-ends-streams-of-restored-cluster.md)
- [After an upgrade, one lost region blocked all mutations of a new server](upgrade-lost-region-blocks-mutations.md)
- [A stored bundle that does not load blocked the whole database](upgrade-unloadable-bundle.md)
- [Valid filters were refused, some only for certain data](valid-filter-is-refused.md)
- [`restore --verify-only` read only the newest state of an archive](verification-skips-older-files.md)
- [A cache miss ended the server if a Go query used its context from another goroutine](void-run-panicked-in-goroutine.md)
- [A clone of a volume can replace its original](volume-clone-replaces-original.md)
- [Mutations that waited for a lock in doubt blocked their other rows](waiting-mutation-starves-others.md)
- [A wide commit stayed locked on a node of the previous release](wide-commit-locked-in-mixed-cluster.md)
- [The recovery of a wide transaction was quadratic](wide-transaction-recovery.md)
- [Large mutations took both tiers beyond `--memory`](writes-exceed-memory.md)
- [An offline mutation ran as another user](wrong-user.md)
- [The loss of a zone during a move stopped the region](zone-loss-during-move.md)
- [After the loss of a zone, clients resumed after 6 to 9 s](zone-loss-failover.md)
