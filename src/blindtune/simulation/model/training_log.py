"""The trainings of the modelled sites that have a slot limit."""

import numpy as np

from blindtune.schema.columns import Column, GrowingTable


class TrainingLog(GrowingTable):
    """One row per started training, in the order of their starts.

    Attributes:
        epochs: Those that it adds to the site's checkpoint.
        end_time: When it finishes or, with `is_stopped`, when it was cancelled.
    """

    evaluation_id = Column(np.int64)
    site_index = Column(np.int64)
    epochs = Column(np.int64)
    start_time = Column(np.float64)
    end_time = Column(np.float64)
    is_stopped = Column(np.bool_)

    def __init__(self) -> None:
        super().__init__({})
