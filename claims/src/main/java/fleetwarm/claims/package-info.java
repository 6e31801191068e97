/**
 * Claims, the parts that sets of claims share, and the ledger that checks and watches them, for any
 * runtime.
 *
 * <p>A <em>claim</em> is something that compiled code assumes of its process, the <em>world</em>. A
 * <em>fact</em> marks a place in the world that can change. A <em>part</em> is a run of claims that
 * many routines have in common. A <em>ticket</em> follows the verdict on one routine's claims.
 *
 * <p>{@link fleetwarm.claims.ClaimTree} belongs to one compile thread. Claims and claim sets are
 * immutable. All else belongs to the guest thread: the one that changes the world.
 */
package fleetwarm.claims;
