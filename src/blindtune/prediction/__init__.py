"""Predicts studies' durations and the sites' slot hours with the virtual-time model.

prediction = predict_schedule(client.get_workload([spec]))
"""

from blindtune.prediction.schedule import SchedulePrediction, StudyPrediction, predict_schedule

__all__ = ["SchedulePrediction", "StudyPrediction", "predict_schedule"]
