"""The leader's step loop, its commands and its study drivers. No I/O."""
