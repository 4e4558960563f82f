"""What follows from the claims alone: tracks, frames, starting values and the part that needs no test."""
