"""Exponential backoff."""


def increase_delay(
    delay_seconds: float, min_seconds: float, max_seconds: float, factor: float = 2
) -> float:
    """Return the delay that follows `delay_seconds`. After 0, that is `min_seconds`."""
    return min(max(factor * delay_seconds, min_seconds), max_seconds)
