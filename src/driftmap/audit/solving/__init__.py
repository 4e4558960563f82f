"""The least-squares problem over some evidence, and the parts that both batch solves share."""
