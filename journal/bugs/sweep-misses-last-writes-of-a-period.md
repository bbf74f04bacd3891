# A sweep missed the last writes of a period

An unrelated change moved the schedule of `TestRestartAtEachWrite`, and a tombstone was then never swept. A leader ends a period by its own clock, but computes the floor from the
last timestamp that it has heard from the oracle, which on an idle node is up to half a second old. The floor stayed below the tombstone, and the sweep cleared the count of aged
writes nevertheless. Those versions stayed until later writes made the bucket due again. Only disk space was affected.

A period now ends only once the floor has passed the newest write before it. `TestDeleteIsSweptWhateverItsTimeInThePeriod` deletes a row at each offset in a period.
