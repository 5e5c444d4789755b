"""A site's durable charges, locks and log position."""
