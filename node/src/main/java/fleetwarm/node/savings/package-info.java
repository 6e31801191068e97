/**
 * Finds what shared code saves each build, by comparing its warm instances with its controls. Every
 * instance reports to every node again and again, so nodes store and exchange nothing of this. Any
 * thread may call it.
 */
package fleetwarm.node.savings;
