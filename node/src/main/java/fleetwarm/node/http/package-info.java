/**
 * HTTP on Netty: the server for instances, peers and monitors, and the client that calls peers. A
 * connection's handlers run on its event loop, and never block it.
 */
package fleetwarm.node.http;
