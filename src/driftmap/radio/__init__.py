"""The radio between robots: a model of its links, and the relays that apply it to real datagrams."""
