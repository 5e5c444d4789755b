#!/bin/sh
# Usage: submit.sh SHARED_DIRECTORY [SBATCH_OPTION...] job.sh COMMAND [ARGUMENT...]
#
# Runs one training as a Slurm job. The job's files are in a private subdirectory of
# SHARED_DIRECTORY, which the compute nodes must see at the same path. Keep the agent's data
# directory on a local disk, because it has the ledger and the round secrets.
# Pass no --job-name, because this script finds its job by that name.
set -eu
umask 077

# The name is the same at every rung of a trial, and so is the checkpoint's path in the job.
job_name=blindtune-$(echo "$(uname -n) $BLINDTUNE_CHECKPOINT_DIRECTORY" | sha256sum | cut -c-16)
shared_directory=$(realpath -e "$1")
job_directory=$shared_directory/$job_name
shift

list_job_states() {
    squeue --me --all --noheader --states=all --format=%T --name="$job_name"
}

# A failure of squeue does not mean that the job has ended.
has_job_ended() {
    states=$(list_job_states) || return 1
    for state in $states; do
        case $state in
        COMPLETED | FAILED | CANCELLED | TIMEOUT | DEADLINE | PREEMPTED) ;;
        OUT_OF_MEMORY | NODE_FAIL | BOOT_FAIL) ;;
        *) return 1 ;;
        esac
    done
}

remove_job() {
    until has_job_ended; do
        scancel --user="$(id -u)" --name="$job_name" || true
        sleep 1
    done
    # The agent keeps the end of this script's output if the training fails.
    if [ -e "$job_directory/output" ]; then tail -c 65536 "$job_directory/output"; fi
    rm -rf "$job_directory"
}

list_job_states >/dev/null # Fail if Slurm is unreachable.

# The agent's scratch directory for this training owns the job, and is deleted when the training ends.
scratch_directory=$(dirname "$BLINDTUNE_SCORE_FILE")
owner=$(uname -n):$scratch_directory
exec 9<"${scratch_directory%/*}"
flock 9 # Otherwise another slot could remove a new job in place of its predecessor.

# Earlier scripts of this agent may have been killed before their jobs ended.
remove_job
for path in "$shared_directory"/blindtune-*/owner; do
    other_owner=$(cat "$path" 2>/dev/null) || continue
    if [ "${other_owner%/*}" = "${owner%/*}" ] && [ ! -e "${other_owner#*:}" ]; then
        (job_directory=${path%/*} && job_name=${job_directory##*/} && remove_job >/dev/null)
    fi
done
trap remove_job EXIT
trap 'remove_job; exit 143' TERM # The agent no longer needs the training.

mkdir -m 700 "$job_directory"
printf %s "$owner" >"$job_directory/owner"
exec 9<&-
cp -a "$BLINDTUNE_CHECKPOINT_DIRECTORY" "$job_directory/initial-checkpoint"
cp "$BLINDTUNE_PARAMS_FILE" "$job_directory/params.json"
BLINDTUNE_JOB_DIRECTORY=$job_directory sbatch --export=ALL --job-name="$job_name" \
    --output="$job_directory/output" --error="$job_directory/output" "$@"

# `sbatch --wait` polls at intervals of up to 32 s.
until has_job_ended; do sleep 1; done

test -e "$job_directory/succeeded"
rm -rf "$BLINDTUNE_CHECKPOINT_DIRECTORY"
mv "$job_directory/checkpoint" "$BLINDTUNE_CHECKPOINT_DIRECTORY"
mv "$job_directory"/score* "$(dirname "$BLINDTUNE_SCORE_FILE")"
