/** Programs that run while the distribution is built, and are no part of it. */
package fleetwarm.hotspot.packaging;
