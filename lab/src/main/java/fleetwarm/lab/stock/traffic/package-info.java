/**
 * Seeded requests for the services in {@code samples/}. Each cycle of requests leaves its service
 * as it found it, so that it can be sent again and again. One thread uses a writer at a time.
 */
package fleetwarm.lab.stock.traffic;
