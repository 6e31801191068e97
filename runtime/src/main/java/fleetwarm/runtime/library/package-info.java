/**
 * The classes that guest programs may use, and {@code invokedynamic}. Their Java side is in {@code
 * src/main/guest}. A method declared {@code native} there is a case of one of the switches here,
 * and the rarely used rest reaches the host through {@link fleetwarm.runtime.library.HostBridge}.
 *
 * <p>Natives run on the guest thread. The compile thread may also link sites and bind natives.
 */
package fleetwarm.runtime.library;
