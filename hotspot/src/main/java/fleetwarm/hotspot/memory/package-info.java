/**
 * Memory outside the service's heap, for the entries, claims and names that an instance keeps. Any
 * thread may call it.
 */
package fleetwarm.hotspot.memory;
