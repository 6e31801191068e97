/**
 * An instance's side of the fleet, for any runtime: which code a routine gets, whose turn it is to
 * compile, and what is published when.
 *
 * <p>Follow one entry. The runtime asks a routine's {@link fleetwarm.sharing.Slot} for its {@link
 * fleetwarm.sharing.Turn}, compiles, and submits the code, which becomes a {@link
 * fleetwarm.sharing.Draft}. The {@link fleetwarm.sharing.Transport} takes that to the nodes, and
 * brings it to another instance's {@link fleetwarm.sharing.Inbox} as an {@link
 * fleetwarm.sharing.Offer}. There the {@code Stockroom} files it in the {@code Stock}. When its
 * routine is wanted it becomes a {@link fleetwarm.sharing.Candidate}, which the slot's {@code Gate}
 * hands to the runtime's {@link fleetwarm.sharing.Installer} once its claims hold.
 *
 * <p>{@link fleetwarm.sharing.Sharing} is a state machine. It belongs to the thread that owns the
 * ledger, starts no thread, and outside of saving and closing reads no clock and never waits. Only
 * the inbox and the transports are for any thread.
 */
package fleetwarm.sharing;
