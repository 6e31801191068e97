/** Entries, packs and sealing. */
package fleetwarm.protocol;
