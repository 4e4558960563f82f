"""From the live records to the shared graph, and to the evidence that they make up."""
