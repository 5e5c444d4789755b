"""Other tuners, run under conditions at least as good as any that a consortium can give them."""
