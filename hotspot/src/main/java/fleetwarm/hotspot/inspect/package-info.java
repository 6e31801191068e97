/** Entries in words, for {@code fleetwarm inspect}. Any thread. */
package fleetwarm.hotspot.inspect;
