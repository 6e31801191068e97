# The facts that have no claim

## What it costs

One seeder of each, on a busy machine. Payments had 37.0 claims an entry before and 38.8 after. Quotes beside OpenTelemetry had 45.6 and 47.4. Neither had more compiles refused.
