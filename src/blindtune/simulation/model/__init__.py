"""Runs the production leader, rounds and search in virtual time, over modelled sites and links."""

from blindtune.simulation.model.campaign import ModelCampaign
from blindtune.simulation.model.result import ModelResult

__all__ = ["ModelCampaign", "ModelResult"]
