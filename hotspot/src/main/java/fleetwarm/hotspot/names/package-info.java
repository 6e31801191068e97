/**
 * Names that mean the same in every process, for all that machine code refers to: classes, methods,
 * objects and addresses. A name only says where to look; claims say what must be found there.
 *
 * <p>Names are immutable. A {@link fleetwarm.hotspot.names.World} belongs to the ledger's thread.
 */
package fleetwarm.hotspot.names;
