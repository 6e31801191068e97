/**
 * A guest service in memory, the histories of its processes, and what the stock JVM prints for
 * them. Any thread may use it.
 */
package fleetwarm.lab.fuzz.program;
