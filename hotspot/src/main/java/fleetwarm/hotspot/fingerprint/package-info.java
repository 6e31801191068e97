/**
 * Tells one build on one kind of JVM from another, and which files are that build. A build is the
 * code that its <em>roots</em> hold: the JVM's own paths, and those of {@code --code}. They are
 * hashed once, on any one thread, in a cold JVM.
 */
package fleetwarm.hotspot.fingerprint;
