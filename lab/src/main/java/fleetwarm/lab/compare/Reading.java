package fleetwarm.lab.compare;

import fleetwarm.lab.bench.Timed;
import org.jspecify.annotations.Nullable;

/**
 * What one step has found.
 *
 * @param seeder counted from 1. Plain java has none, and counts its runs so.
 * @param run only a start has one
 */
record Reading(
    String heat, String variant, int seeder, Step step, double value, @Nullable Timed run) {}
