/**
 * The HTTP server of {@code serve}. Sockets, parsing and the guest all share the guest thread, so a
 * request is never handed from one thread to another.
 */
package fleetwarm.app.serve;
