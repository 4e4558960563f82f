"""Which of the sums and records that a robot holds go into its belief, and what they cover."""
