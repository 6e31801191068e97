/**
 * What machine code bets on, one class a kind. All of these facts stay true once they are, so the
 * service's threads never have to stop for a check. Bets on the class hierarchy can be lost later;
 * they travel in the code as C2's dependencies, which HotSpot itself checks and watches.
 *
 * <p>Claims are immutable. Only the ledger's thread checks them.
 */
package fleetwarm.hotspot.claims;
