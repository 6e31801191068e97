/**
 * Reads a guest's classes from folders and jars, and fingerprints its build. A {@link
 * fleetwarm.app.classpath.BuildClasses} is immutable, so any thread may use it; the plugin path
 * serves one thread at a time.
 */
package fleetwarm.app.classpath;
