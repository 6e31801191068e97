/**
 * Runs guest code: the profiling interpreter, the executor of optimized code, and the way back from
 * the second to the first. Guest thread only.
 */
package fleetwarm.runtime.exec;
