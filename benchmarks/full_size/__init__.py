"""The benchmarks that need a fleet of hundreds: named cases, an onlooker, and the tables."""
