# A lost queue region stops all recurring jobs that a deploy changes

Found by an independent test of jobs: a job with an interval of 1 s did not run for 20 s.

`listOutdatedIDs` puts all unlocked jobs in one transaction, which waits for the lost region of one of them.

Open, with no test. No fix was tried. A blocked group could be repeated one job at a time.
