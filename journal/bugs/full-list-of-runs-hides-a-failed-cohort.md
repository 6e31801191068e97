# A full list of runs hid a failed cohort

**Found by** a model, by reading.

**Showed as.** A status lists 64 runs of a build. If runs with other ids pushed a failed cohort out, `await` did not notice the cut.

**Cause.** The list kept only the latest runs.

**Fix.** It keeps room for the last word of up to 16 cohorts that are not seeded.

**Cost.** Those take the places of the oldest other runs.

**Test.** `BuildNotesTest`. No case shows it on real processes.
