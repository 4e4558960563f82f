"""The engine that sends state, not history: pieces of path are added up by place, and the sums flooded."""
