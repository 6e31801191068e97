/**
 * A seeder's work: which methods to compile and when, and how far it has got. It runs on the
 * instance's own thread, and hands compiles to a pool.
 */
package fleetwarm.hotspot.seeder;
