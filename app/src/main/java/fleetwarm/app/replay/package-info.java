/**
 * Replays the lines of standard input as requests. It runs on the guest thread, but for reads that
 * would block.
 */
package fleetwarm.app.replay;
