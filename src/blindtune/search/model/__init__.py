"""The model of one study's scores over settings, rungs and cohorts."""
