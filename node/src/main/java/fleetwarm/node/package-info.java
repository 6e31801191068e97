/**
 * A cache node, put together: {@link fleetwarm.node.Node} starts the threads and joins the disk,
 * the store, the replica, the service and the HTTP server. Any thread may start or close one.
 */
package fleetwarm.node;
