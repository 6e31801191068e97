/**
 * Memory outside the service's heap, for the entries, claims and names that an instance keeps; the
 * container's limit; and ways to give memory back. Any thread may call it.
 */
package fleetwarm.hotspot.memory;
