"""Built-in metrics: scores from per-record predictions, each with a public sensitivity."""
