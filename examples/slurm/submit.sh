#!/bin/sh
# Runs one training as a Slurm job; the arguments are those of sbatch. The job inherits the
# BLINDTUNE_ variables, so the compute nodes must see the agent's data directory at the same path.
job_name="blindtune-$(basename "$(dirname "$BLINDTUNE_SCORE_FILE")")"

# The agent sends SIGTERM when the training is no longer needed. The job must have ended before the
# script exits, because the trial's next training uses the same checkpoint directory.
cancel_job() {
    scancel --name="$job_name"
    while [ -n "$(squeue --noheader --name="$job_name")" ]; do sleep 1; done
    exit 143
}
trap cancel_job TERM

sbatch --wait --export=ALL --job-name="$job_name" "$@" &
wait $!
