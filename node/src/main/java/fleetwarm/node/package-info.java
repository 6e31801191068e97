/** Stores, replicates and serves entries. */
package fleetwarm.node;
