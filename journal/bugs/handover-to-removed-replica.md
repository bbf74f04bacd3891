# A leader with a stalled disk handed over to a replica that it had removed

**Found by** the simulation: one of 10,000 seeds of all scenarios, in `minority-faults`. A mutation had no answer for 4 s, until the disk returned.

**Cause.** A leader applies an entry only once its own disk has it. Its followers applied a removal, while its own descriptor still listed the removed voter. It chooses its successor by the region's id, so
it chose that voter again and again, which ignored each transfer. The leader's store was alive, so no other replica campaigned.

**Fix.** A leader prefers the voters of the last descriptor in its log. Trying each candidate in turn would also end the stall, but only after 500 ms for each wrong choice.

**Test.** The scenario `removal-on-stalled-leader`.
