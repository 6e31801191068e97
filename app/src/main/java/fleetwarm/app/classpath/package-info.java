/**
 * Reads a guest's classes from folders and jars, and fingerprints its build. A {@link
 * fleetwarm.app.classpath.Build} is immutable, so any thread may use it; the plugin path belongs to
 * the guest thread.
 */
package fleetwarm.app.classpath;
