"""Closures between robots: pulled where landmarks hold both ends, and otherwise promoted."""
