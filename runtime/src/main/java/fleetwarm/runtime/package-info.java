/**
 * A small runtime for guest programs, and its front door, {@link fleetwarm.runtime.Guest}. It knows
 * nothing of the cache. Everything here belongs to the guest thread.
 */
package fleetwarm.runtime;
