/** Tiering, the wiring of an instance, and its command line. */
package fleetwarm.app;
