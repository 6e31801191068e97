/**
 * A seeder is a plain JVM that publishes each method as C2 finishes it. Its {@code CompileReader}
 * makes the entries, on a thread of its own, and the gate's thread publishes them.
 */
package fleetwarm.hotspot.seeder;
