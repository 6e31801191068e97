# The first working version against later ones

The tag `baseline` (0a3b763) and 8dd975e ran alternately on an otherwise idle 32-core AMD EPYC virtual machine, under one
harness: `fleetwarm lab bench --most-seconds 90 --launcher CHECKOUT/target/fleetwarm/fleetwarm`. Lost capacity in seconds:

| Run | Version | Cache-free | Warm starts |
| --- | --- | --- | --- |
| 1 | baseline | 17.36 | 5.26, 2.83, 2.65 |
| 2 | 8dd975e | 16.86 | 1.90, 1.35, 1.36 |
| 3 | baseline | 18.17 | 2.52, 3.33, 4.19 |
| 4 | 8dd975e | 21.00 | 2.72, 1.81, 1.68 |
| 5 | baseline | 22.19 | 2.99, 2.65, 3.29 |
| 6 | 8dd975e | 21.09 | 1.96, 1.32, 1.37 |
