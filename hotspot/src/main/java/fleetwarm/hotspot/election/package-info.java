/**
 * {@code --auto-seed}: what an instance tells the cache so that the right ones seed. The gate's
 * thread calls it.
 */
package fleetwarm.hotspot.election;
