/**
 * Tells one build on one kind of JVM from another, and which files are that build. It runs once, on
 * any one thread, in a cold JVM, and so reads little more than the indexes of jars.
 */
package fleetwarm.hotspot.fingerprint;
