/**
 * Tells an operator why routines are cold, and what a cached entry holds. The instance's end of
 * {@code explain} runs on the guest thread; the commands run on the main thread.
 */
package fleetwarm.app.explain;
