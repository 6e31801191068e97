/** Entries in words, for {@code fleetwarm inspect}. It needs no JVMCI. Any thread. */
package fleetwarm.hotspot.inspect;
