/**
 * Reads what C2 did in a compile: the instructions that it parsed, the classes and objects that it
 * looked at, the values that it folded, and the code as it was before anything ran it.
 *
 * <p>Only a seeder loads this. The hooks run on C2's threads, and all else on one thread of ours.
 */
package fleetwarm.hotspot.record;
