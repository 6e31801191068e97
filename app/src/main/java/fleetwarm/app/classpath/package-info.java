/**
 * Reads a guest's classes from folders and jars, or from the table that {@code prepare} made of
 * them, and fingerprints its build. Any thread may use a build's {@link
 * fleetwarm.app.classpath.Classes}; the plugin path serves one thread at a time.
 */
package fleetwarm.app.classpath;
