/**
 * An ordered key-value disk that shows only what is durable, and its RocksDB implementation. Any
 * thread may read; the replica thread commits.
 */
package fleetwarm.node.disk;
