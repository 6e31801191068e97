/** Claims, shared claim parts, and the ledger that checks and watches them. */
package fleetwarm.claims;
