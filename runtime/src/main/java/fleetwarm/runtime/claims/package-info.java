/**
 * This runtime's kinds of claim, one class each. Any thread may make or read a claim; only the
 * guest thread checks one.
 */
package fleetwarm.runtime.claims;
