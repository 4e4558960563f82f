"""Keeps evidence in use when a disk is lost or old, or a contact ends in the middle of a change."""
