/**
 * The command line of an instance, and its wiring from start to exit. {@link fleetwarm.app.Main}
 * parses on the main thread, and hands over to the guest thread, which does the rest.
 */
package fleetwarm.app;
