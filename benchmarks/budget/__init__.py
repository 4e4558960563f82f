"""What a robot sends, holds and does, by kind, early and late in a long shift that is mostly split."""
