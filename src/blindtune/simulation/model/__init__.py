"""Runs the production leader and search in virtual time, over modelled sites and ideal rounds."""

from blindtune.simulation.model.campaign import ModelCampaign
from blindtune.simulation.model.result import ModelResult

__all__ = ["ModelCampaign", "ModelResult"]
