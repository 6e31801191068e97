/**
 * The byte encoding that claims, code and messages share: base-128 numbers, and byte strings with
 * their length in front. A reader or writer belongs to one thread at a time.
 *
 * <p>{@link fleetwarm.codec.Memory} is where such bytes are kept, on the heap or off it.
 */
package fleetwarm.codec;
