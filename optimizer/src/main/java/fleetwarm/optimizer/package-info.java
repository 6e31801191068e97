/** Turns a routine and its profile into code and claims. */
package fleetwarm.optimizer;
