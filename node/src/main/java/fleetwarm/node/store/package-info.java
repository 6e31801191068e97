/**
 * Builds, entries, chunks and the log, as keys on a disk. The replica thread writes through {@link
 * fleetwarm.node.store.Store}; any thread reads what is durable through {@link
 * fleetwarm.node.store.Shelf}.
 */
package fleetwarm.node.store;
