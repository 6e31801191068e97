/**
 * Hands the few methods that take far more of an instance's time than of its seeder's to the
 * instance's own compilers, which know its traffic and may fold its private values. {@link
 * fleetwarm.hotspot.handover.Handover} decides when, and {@code Window} which.
 *
 * <p>The gate's thread does all of this. See journal/handing-over.md.
 */
package fleetwarm.hotspot.handover;
