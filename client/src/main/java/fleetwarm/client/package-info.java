/**
 * An instance's way to the cache ({@link fleetwarm.client.CacheClient}) and a tool's ({@link
 * fleetwarm.client.admin.CacheAdmin}). Any thread may call either. All networking happens on the
 * client's own daemon threads: one that follows the feed, and others only while there is something
 * to send.
 */
package fleetwarm.client;
