# A check that shares no code

A model that wrote none of the project listed the promises from the manual, and checked a record of real processes against them with `benchmarks/outsider`.
