/**
 * Judges versions and options side by side on the stock JVM, by several seeders each. Every seeder,
 * twin and start has a thread, which borrows cores from one pool.
 */
package fleetwarm.lab.compare;
