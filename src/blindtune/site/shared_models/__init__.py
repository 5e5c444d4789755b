"""Downloads and scores shared models. See journal/decisions/shared-models.md."""
