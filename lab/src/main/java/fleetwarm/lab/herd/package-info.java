/**
 * Loads the cache alone, with thousands of clients in a few processes, beside nginx and etcd. A
 * scenario runs on the main thread; callers run on Netty's event loops, and clients on their own.
 */
package fleetwarm.lab.herd;
