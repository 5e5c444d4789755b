"""What a user would lose if a stored file were misread."""

import numpy as np


def summarize_state(state):
    histories = [state.history, *map(state.read_history, state.list_archived_studies(0))]
    return {
        "log_index": state.log_index,
        "head_hash": state.get_entry_hash(state.log_index).hex(),
        "roster_digest": state.roster.digest.hex(),
        "release_count": state.release_count,
        "open_id_sum": int(state.evaluations.evaluation_ids.sum()),
        "cohort_member_count": sum(int(np.unpackbits(table.cohort).sum()) for table in histories),
        "studies": [
            {
                "name": study.spec.name,
                "state": study.progress.state.value,
                "outcome_counts": np.bincount(study.trials.outcomes.ravel()).tolist(),
                "recommended_trials": [item.trial for _, item in study.read_recommendations()],
                **{
                    f"{name}_sum": round(float(np.nansum(study.trials[name])), 8)
                    for name in ("codes", "means", "noise_sds")
                },
            }
            for study in state.studies
        ],
    }


def summarize_ledger(ledger):
    return {
        "log_index": ledger.position.index,
        "spent_units": str(ledger.spent_units),
        "highest_plan_round_id": ledger.highest_plan_round_id,
        "trial_limit": ledger.trials.trial_limit,
        "open_id_sum": int(ledger.trials.evaluation_ids.sum()),
        "flag_sum": int(ledger.trials.flags.sum()),
        "score_sum": round(float(np.nansum(ledger.trials.score)), 8),
    }
