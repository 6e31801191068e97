/**
 * Finds, without running anything, each failure to link that a guest would meet only when it got
 * there. Any one thread may use it.
 */
package fleetwarm.runtime.check;
