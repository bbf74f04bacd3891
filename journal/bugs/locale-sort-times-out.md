# A sort of long strings with `localeCompare` timed out

- **Found by** an independent test of the fixes to functions and deploys.
- **Symptom.** Sorting 5,000 strings of 2,000 characters ended with `function_timeout`. Release 9c81c87 took 0.4 s.
- **Cause.** The [collator](apostrophe-collation.md) computed all weights of both strings before it compared any.
- **Fix.** It skips the common prefix, computes weights in segments of doubling length, and stops at the first difference. No segment
  ends inside a contraction, a run of combining marks or a number.
- **Cost.** A set of the characters that continue a contraction.
- **Tests.** `TestComparisonComputesWeightsOnlyNearTheFirstDifference`; `TestSegmentedComparisonMatchesTheWeightsOfWholeStrings` covers the boundaries.
