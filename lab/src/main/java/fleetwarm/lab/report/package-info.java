/** A rollout's results, and their forms as JSON, text, SVG and HTML. Any thread may use it. */
package fleetwarm.lab.report;
