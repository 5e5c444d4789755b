"""Drives each study: its requests to the search, its decisions and its end."""
