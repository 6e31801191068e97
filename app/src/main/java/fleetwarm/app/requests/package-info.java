/**
 * What {@code replay} and {@code serve} have in common: a loop that brings requests to a handler.
 * Both run on the guest thread.
 */
package fleetwarm.app.requests;
