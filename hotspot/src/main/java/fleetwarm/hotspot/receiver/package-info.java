/**
 * Takes code from the cache. Follow one routine: {@code Search} waits for its class and finds its
 * method, {@link fleetwarm.hotspot.receiver.Receiver} waits for its first calls and wants it, a
 * {@code MethodSlot} installs the entry whose claims hold, and {@code Losses} notices if it goes.
 *
 * <p>The gate's thread does all of this. The service's threads never wait for it.
 */
package fleetwarm.hotspot.receiver;
